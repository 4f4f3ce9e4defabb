# Readers of a maker's fills mixed up the slot that traded and the one that told

**Found by** outside testing of makers, and the record's checker (maker 1, 2 and 4, record 1 and 2). A fill trades in `slot`, and the next result, `told_in`, tells of it. Four readers had not followed that change.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| Python's `events()` dropped the fills of the last slot before its entry, 6 times of 6 | it held `slot` against the slot that was settled at the entry | one function, `told_in`, in all three places | `test_a_makers_fill_is_news_if_it_is_told_after_the_entry_though_it_traded_before` |
| It dropped the fill that a successor tells again after a halt | the two reports had equal terms | `told_in` is among the terms | `test_a_makers_fill_comes_again_when_a_successor_tells_what_a_halt_undid` |
| In an outage `history` lacked a final fill, and exited with 0 | only the export asked for untold slots | the list fails, and names the slot, once the next slot is refused, or has had no verdict four slots after its close | `the_list_of_fills_is_not_whole_once_the_result_that_tells_of_a_slot_is_overdue` |
| Viewing keys for single epochs never read an epoch's last fills | those are in the next epoch's first result, which the later key leaves out, and the earlier never had | below | `a_makers_viewing_keys_for_two_epochs_read_together_what_one_key_for_both_does` |

**The viewing keys.** The report proposed to put that result's leaves into the earlier key. That would show its holder something of the next epoch, as the result also has a word of the maker's statement, and which holdings fell short there. It would also fail for a key that is made before that result exists.
So the later key carries the 21 leaves, each masked by a hash of the tape and of the pad's half of the same pair's key in the earlier epoch. Whole keys and narrow keys both have those halves. Whoever has one key learns nothing new, and whoever has both has what one key for both epochs gives. Earlier keys that are out already serve as they are, a predecessor's too. No test crosses a succession with two separate keys.

**Cost.** A later key is 344 bytes longer. A maker's list is `not_ready` while the venue refuses slots after one in which it quoted, and after a halt until the successor has told again. `partial` still gives it. The status does not name the slot: the refusal does.

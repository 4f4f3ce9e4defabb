# maker 6: after a long stop, a maker with a cap stayed halted

**Found by** outside testing of the maker's daemon, at f41fdff8.

**How it showed.** After 3,000 slots away it was halted for unknown fills, and stayed so when its archive had supplied them all.

**Cause.** Skipped slots began a halt, which only a person could end.

**Fix.** They are noted, and nothing is quoted while any of them is unread. `rule reset` still ends that. If one of them turns out to hold a fill, the maker halts as before, because caps are judged in order of slot.
Waiting only while a gap is within a cap's window was turned down: a cap that was reached in the gap must halt its asset for good.

**Test.** `a_maker_with_a_cap_quotes_again_by_itself_once_an_archive_has_shown_that_it_missed_no_fill`. **Cost.** One field in the records.

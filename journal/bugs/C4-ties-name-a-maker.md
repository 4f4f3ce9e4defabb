# C4, H1: ties named the maker with the best price

[The makers' order](../the-makers-order.md) has how it showed, the cause, the fix, and the options that lost. The fix changes the circuit, so it needs a new genesis file. It costs 2% more words in a run, and 4% on a tape.

**Test.** `ties_do_not_name_a_maker_who_is_on_the_best_rung_in_each_of_3000_slots`. It replaces the test that pinned the leak, whose attack lives on in `without_the_makers_keys_ties_name_it_within_a_minute`.
`ties_do_not_name_a_maker_to_the_owner_of_sixty_others` is another attack, which also works only without the keys.

**One order served all books,** so a maker that was known in one book was found in another, in 30 slots. Each book now passes that order through a network of secret swaps of its own (`stages/shuffle.rs`): three passes of three layers, with each pass's
matrices on the tape. The makers' names go through it too, and a lane reads its maker's at the end. Packets are now checked before they are put in any order, which wins back the rounds.

**Tests.** `ties_in_two_books_do_not_show_that_one_rival_is_in_both`, and `ties_in_two_books_do_not_show_the_owner_of_all_other_makers_that_one_rival_is_in_both`. The circuit is held to the plain matcher under each book's order, and the simulator accepts a slot if some order for each book fits.

**How nearly independent.** Each book's order is exactly uniform, and one maker's turns in two books are exactly independent. For two makers' turns the squared distance from independence, worked out over all pairs, is 1.5e-5 with 128 turns, and at most 2.3e-5 from 4 to 256.
That is for somebody who sees the turns themselves, and a prober sees only who came before whom. We have no such figure for three or more. A fourth pass would make it 6e-8.

**Cost,** with 120 makers and 32 assets. The makers' turns are now a power of two, so 129 makers cost as 256 do in this part. It needs a new genesis file.

| traders | peak | rounds | words in a run | on the tape | multiplications |
| ---: | ---: | ---: | ---: | ---: | ---: |
| 4,000 | 50 | 40 to 41 | 1,187,390 to 1,583,642 | 2,160,278 to 3,291,922 | 32 to 33 million |
| 40,000 | 250 | 40 to 41 | 4,817,793 to 5,279,245 | 6,976,375 to 8,214,819 | 181 to 189 million |
| 40,000 | 500 | 40 to 41 | 6,241,944 to 6,784,896 | 9,173,342 to 10,545,286 | 391 to 409 million |

| another way | why not |
| --- | --- |
| keys and a permutation matrix for each book | exact, but 9 million more words in a run, and 19 million on the tape. Not built |
| 14 layers of swaps, one in a round | built first. 51 rounds, and 7.4 million words |
| a few secret tie bits for each maker and book | equal bits go by the one order, so it only slows the attack |
| a secret offset and reversal for each book | the makers keep their order round a circle, which an owner of two sees |
| 16 and 16 matrices, and a pair of them for each book | any two books are exactly independent, but four are not, and it takes over a million words |

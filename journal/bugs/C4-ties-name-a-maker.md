# C4, H1: ties named the maker with the best price (mended in part)

[The makers' order](../the-makers-order.md) has how it showed, the cause, the fix, and the options that lost. The fix changes the circuit, so it needs a new genesis file. It costs 2% more words in a run, and 4% on a tape.

**Test.** `ties_do_not_name_a_maker_who_is_on_the_best_rung_in_each_of_3000_slots`. It replaces the test that pinned the leak, whose attack lives on in `without_the_makers_keys_ties_name_it_within_a_minute`.
`ties_do_not_name_a_maker_to_the_owner_of_sixty_others` is another attack, which also works only without the keys.

**Still open.** A maker that is known in one book is found in another: `ties_in_two_books_do_not_show_that_one_rival_is_in_both` is expected to fail.

**An order for each book was tried, and is not in.** The figures are for 40,000 traders, 120 makers and 500 orders, where a run has 40 rounds and 6.2 million words.

| way | cost | what came of it |
| --- | --- | --- |
| keys and a permutation matrix for each book | 256 times the makers' order: 9 million more words in a run, and 19 million on the tape | not built. That is far more than one-second slots have been seen to hold |
| after the one secret order, 14 layers of secret swaps in each book. The makers' names go through them too, and a lane reads its maker's at the end | 51 rounds, 7.4 million words in a run, and 10.9 million on the tape. A venue of nine traders goes from 32 rounds to 51 | built in the circuit alone. Against one rival in two books, a maker won none, one and both in 141, 306 and 153 of 600 slots, and much the same with room for seven makers |

So the second does stop this attack. It is not in because it was never held to the plain matcher, the colluders' tests or the simulator, all of which know one order, and because it adds rounds to the smallest venues too.
Its order is also only nearly independent from book to book, and we have no bound against an owner of many makers. Two layers could share a round, with their products on the tape.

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
| nine such layers, three in a round, with each round's matrices on the tape. Packets are checked before they are put in any order, which wins back the rounds | 41 rounds, 6.8 million words in a run, and 10.5 million on the tape. With 250 orders, 10% more in a run and 18% on the tape. With 4,000 traders, 33% and 52% | built, with the plain matcher. The two agree at full size and on 90 random shapes. It stops this attack, and one by the owner of 119 makers |
| a few secret tie bits for each maker and book | a wider search for each bit | not built. Equal bits go by the one order, so it only slows the attack |
| a secret offset and reversal for each book | about 130,000 words | not built. The makers keep their order round a circle, which an owner of two sees |

So the third is a cure. Two books' orders are then only nearly independent: for two makers' turns the squared distance from that is 1.5e-5, and we have no figure for more.
It is not in because of its cost. Since [C1](C1-ties-name-a-trader.md), seven nodes on one 32-core machine no longer keep up at full size, and this would add to that, for a leak that shows no trader or order. It was not run in the simulator or on real processes.

# C4, H1: ties named the maker with the best price (mended in part)

[The makers' order](../the-makers-order.md) has how it showed, the cause, the fix, and the options that lost. The fix changes the circuit, so it needs a new genesis file. It costs 2% more words in a run, and 4% on a tape.

**Test.** `ties_do_not_name_a_maker_who_is_on_the_best_rung_in_each_of_3000_slots`. It replaces the test that pinned the leak, whose attack lives on in `without_the_makers_keys_ties_name_it_within_a_minute`.

**Still open.** A maker that is known in one book is found in another: `ties_in_two_books_do_not_show_that_one_rival_is_in_both` is expected to fail.

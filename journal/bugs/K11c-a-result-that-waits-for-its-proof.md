# K11c: the last result waited ten minutes for its proof (left in part)

**How it showed.** By reading, and then on the staged ledger. Three nodes are alone, and fail three times to prove the last result. Their trouble is then over, but no other slot has a result, and that one stays unproved for 600 slots. No answer is wrong.

**Cause.** [A triple that has had to rest](K11-openings-used-up.md) is not given a proof that would take the last opening that the balances can spare, since three nodes cannot trade without one. Only a result, or the fading of its mark, ended that.
So the opening was kept long after the triple had no stock to trade with.

**Fix.** It is kept only while some three of those who answer have a tape and a sheet (`is_out_of_stock` in `ledger/src/scheduling/background.rs`). After that no slot is run until five nodes are back, and they need no opening to spare.

At first only the failing triple's own stock was looked at. A second reader found that with four nodes it could then take the opening that another triple needed.

**Cost.** If that proof fails too, and five nodes then make stock and leave again with no result, three cannot trade. The rules change, but only for a triple that has had to rest.

**Left.** While the stock lasts and nobody trades, the result waits: two minutes at most, by default. To prove it sooner would stake all further trading by the three on a proof that has just failed three times.

**Tests.** `the_last_opening_to_spare_goes_to_the_last_results_proof_once_no_slot_could_use_it` fails without the fix, and `a_triple_that_is_out_of_stock_leaves_the_last_opening_to_spare_to_another_that_is_not` with its first form.
`a_triple_proves_the_last_result_after_its_rest_though_one_opening_is_left_to_spare` is expected to fail.

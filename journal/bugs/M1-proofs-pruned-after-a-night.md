# M1: after a quiet night, the proofs of the first results' tapes were deleted within seconds

**How it showed.** The venue was below its floor for longer than `keep_minutes`. An archive that was then away for a few seconds could never verify the
first results, and withdrawals said NOT VERIFIED (`scripts/money/tape_proofs_pruned_after_idle.py`).

**Cause.** A proof was aged from the slot in which it was made, with an allowance for the depth of the stock. An idle venue uses no tapes, so theirs grew old in
stock, and went as soon as the tape was spent. A slot's proof was aged from its slot, however late it was made.

**Fix.** A proof is filed under the slot in which the node gets it. One that is still in stock after twice `stock_slots` is copied to a file of the current slot,
and all are kept that much longer than `keep_minutes`. So each lasts the full time after its last use. The age stays in the file's name: kept in memory, a restart just after the night
would have lost it.

**Test.** `a_tapes_proof_is_kept_for_the_full_time_after_its_use_however_long_it_was_in_stock`, in the simulator, with restarts of every node in the night and after it.

**Cost.** Proofs stay `stock_slots` longer, 3% by default. An idle venue copies about one proof in two slots. A busy one copies none.

# L10b: an old tape left an established account out of a slot

**How it showed.** A tape that one node had never joined waited at the back of the stock. It was used long after, with the roster of its day, and an account that had traded for 40 slots took no part.

**Cause.** Tapes were chosen by who had committed to them, whatever accounts they covered.

**Fix.** A tape that lacks an account which has taken part in a result is thrown away. By itself that would let one new tape, chosen after a fault, waste a whole night's stock. So the scheduler now uses the tapes
with the fewest accounts first.

**Test.** `an_account_that_has_taken_part_for_three_stocks_is_never_left_out_again`.

**Cost.** The state's format. A triple that must skip tapes, across an admission, wastes those.

**Sheets did the same.** One that was made again could cover a new account a few slots before its neighbours did, and the account was then placed and left out. Now an attempt has only the accounts that the sheets of all later slots
cover too, and old tapes go when it is opened, as the next may be opened before its result. Throwing the older sheets away would have refused their slots. It costs the account those few slots.
`an_account_is_not_left_out_of_the_slot_after_its_first` and `no_tape_that_lacks_an_account_is_used_once_an_attempt_has_it` failed before.

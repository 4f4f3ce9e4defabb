# The test of every door passed a user's rate

**Found by** a whole run of CI, on a quick machine. `a_model_client_of_every_door_keeps_books_that_agree_with_the_ledger` failed with `KeyError: 'cash'`. It had passed on a busy one.

**Cause.** After a restore the test asks every door about every order, with no pause, under one token. That passed the documented 200 calls a second, as its log shows. Its own `call` then took the refusal for balances. The daemon was right.

**Fix.** `call` repeats a request that was refused for the rate, and no other. The limits, the requests and the assertions are the same.

A second reader found it as strict. The refusal itself was not logged, so the cause is inferred. The test's one call of `viewing-key` could still meet the limit, which is unlikely.

**Cost.** None to the product. The test waits 100 ms after each such refusal.

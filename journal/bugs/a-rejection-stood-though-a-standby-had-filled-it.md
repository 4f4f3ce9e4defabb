# A rejection that waited for the ledger was told too soon, or though a standby had filled its id

**Found by** outside testing of the daemon's fixes, which saw the first part, and by reading.

**How it showed.** While an id's rejection waited for its seal, a cancel of it got OrdStatus 8, and HTTP called it rejected. And if a standby filled the id meanwhile, the first daemon still rejected it once its word was sealed.

**Cause.** The rejection's row was taken for final as soon as it was written. Only its own report waited, and only for the seal.

**Fix.** A row is final once its `retired` is 0, which is written with the first report of it. Until then every answer asks again whether the id can have traded, as for an id with no row. `Rejection::check_sealed` also waits for the slots of an absence, as an order's ending does. A cancel gets OrdStatus A meanwhile, and HTTP `not_ready`. Rows of format 4 have no such number, and are final.

**Tests,** both of which failed before: `a_cancel_of_an_id_whose_rejection_waits_for_the_ledger_does_not_call_it_rejected` and `a_rejection_that_waits_for_the_ledger_is_never_told_once_a_standby_has_filled_its_id`. The test of a dead link had a new id rejected before its slots were read, as its stand-in ledger seals through a dead link. It now wants that afterwards.

**Cost.** One more row is written for each rejection.

# M9: an audit or export of a range vouched for results that a halt had voided

**How it showed.** An export of two slots said "filled" and "the record verifies", though the same archive held a halt that voided both (`scripts/money/void_range_verifies.py`).

**Cause.** The auditor stopped reading when its range was done. It also missed a halt that lay in a gap, or that came with no result since its restart.

**Fix.** After its range it reads the source's last checkpoint, and the later headers up to the moment of asking. A checkpoint that it jumps to is looked at for a halt too (`audit/src/auditor.rs`).

**Tests.** `a_range_of_void_results_fails_an_audit` and `a_range_of_void_results_fails_though_the_halt_is_in_a_hole`.

**Cost.** An audit of a range reads on: up to 300 slots of an archive, or all that a running venue has made since. On a stalled ledger it waits 25 s.

**What a review found.** The moment of asking was taken from the auditor's clock, so on a slow one it stopped before the halt, and vouched for the range. It is now no earlier than the source's last block. The script
shows that with a clock that is an hour slow. An audit of a running venue first finds the ledger's tip, which takes 15 s more if it has stalled.

# V3: one validator took a settled slot out of every honest history

**How it showed.** With one honest validator away for a second, a hostile one kept its signatures to itself, and so was alone in having
certificates. It then sent the other two the next checkpoint. They jumped to it, dropped the blocks that they had executed, and the third
copied them. The slot's verdict was on no honest disk, so an order stayed `unknown` and the archives had a hole.

**Cause.** `jump` took a snapshot on one colleague's word.

**Fix.** A validator jumps only when more colleagues have offered a snapshot than can be corrupt, and then to the oldest offer.

**Test.** `a_hostile_validator_cannot_take_a_result_out_of_every_honest_history`, in `validator/src/tests/slots.rs`.

**Cost.** A validator that is far behind needs two colleagues to answer, and not one. It needs as many to vote.

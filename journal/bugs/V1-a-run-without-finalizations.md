# V1: one hostile validator and one honest restart stopped the ledger for good

**How it showed.** While an honest validator was away, a hostile one voted for a run of blocks without voting to finalise any, let the last
become final, and signed all but the last few headers. The honest one came back, never voted, and the hostile one fell silent.

**Cause.** A restart throws the files of consensus away, and marshal, which hands final blocks to the core, can then start only at a block
with a finalization of its own. The core stood in the middle of the run, and marshal looked for one among the 32 blocks before it.

**A fix that was not enough.** Looking back over all 1,024 blocks that peers keep mended runs up to that length, at 50 ms a height. A longer run
still stopped the ledger, as peers prune its start.

**Fix.** Nothing is searched for. Marshal already fetches the run backwards from its end. The blocks after the core's last are given to the core
out of turn, until it has reached the end, and marshal skips to that (`consensus/blocks.rs`). Peers always keep those blocks, as they have not stored them.

**Tests.** `a_validator_restarts_beside_a_hostile_one_that_keeps_back_*`, with runs of 20, 40 and 1,536, in `validator/src/consensus/tests`, and
`three_honest_validators_go_on_after_one_has_restarted_beside_a_hostile_one` on real sockets.

**Cost.** None.

# O5: a validator was healthy before it voted, and `status` did not see one that was out

**How it showed.** Validators were given empty disks in turn, each once the last one's `/health` was ok. None of them was voting yet, so all four disks were lost.

**Cause.** Health meant that blocks were being stored, and a validator fetches those from its peers whether it votes or not. `status` read only the ledger,
whose certificates name just a quorum.

**Fix.** A validator is healthy only if it has voted to finalise one of the last 128 blocks. It puts its own signature in the certificates that it sends, and signs only
what consensus gives it. `status` asks each for new blocks, and raises `ValidatorSilent` for one whose signature it does not see (`cli/src/operate/roll_call.rs`).

**Tests.** `a_validator_that_keeps_up_without_voting_says_so`, in `validator/src/consensus/tests`, and the runbook's upgrade, which looks for the alarm while
a validator is stopped.

**Cost.** `status` takes three seconds longer while a validator is out, and must be able to reach all of them to pass `--check`.

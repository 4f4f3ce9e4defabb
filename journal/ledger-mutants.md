# Mutants of the ledger's rules

**The problem.** Six of the ledger's rules could be deleted without failing a test, among them the turns at a commitment's last openings, and the permit's
check of slack. The tests went through the scheduler, which never asked for what those rules forbid.

**What was run.** `cargo mutants -p qm-ledger`, over `safety/` and `accountability/`, against `tests/rules` alone, at 85fe5c0. Of 766 mutants 737 were run before
the machines were needed: 532 were caught, 11 timed out, 126 did not compile, and 68 survived. `must_take_turns` and the check of slack were among those caught, by
`tests/rules/proposals.rs`, which drives `safety` with no scheduler at all.

## Safety
Of the 52 survivors there, some were real gaps, and have tests now. The worst:
- A recorded proof need not have freed its place in the reserve.
- A rerun need not have given the words back. Its test was content with the *next* slot's proof.
- A join could have changed the words or the earlier commitments.
- No test made an inquiry fail, or met the bounds on how many there are.

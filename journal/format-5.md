# Format 5, and the first pass over the bugs of 671bc2d0

## The upgrade
Several fixes change the ledger's rules, so the format was raised first, with its tests, and the fixes landed on top. CI takes a lived-in venue of format 4 through, one of formats 2, 3 and 4 in turn, and one with a vault. `vault/tests/upgrade.py` deploys the contract with the released programs, and winds the same contract up with these. The contract is unchanged.

The plan was to keep the release itself as `quillmark-4`. That failed: it writes no auditor or acknowledger anywhere that another program can read, so its estate cannot be whole. `scripts/dist --format-4` therefore applies a patch that changes no rule, as for format 1.

## Overflow checks
They are on for the workspace's crates in the `ci` and `edit` profiles. No test and no sweep overflowed. Released programs still wrap. The checks of what the ledger's `expect`s rely on, after each simulated block, are not written.

## What outside testing found
Each pass used unchanged programs as separate processes.

| pass | program | finds | fixed |
| --- | --- | ---: | --- |
| the core under faults: 3,134 orders and 182 faults, checked against the promises | 671bc2d0 | 3 | all, but for an archive that is silent for over 20 s |
| clients and connectors | 671bc2d0 | 7 | all |
| the operator's and custodian's tools | 671bc2d0 | 9 | all |
| the daemon's fixes | these | 6, of which 3 were new with a fix | 5 |
| [the review](review-of-format-5.md), by reading | these | 3, of which 2 were new with a fix | 2 |

So five of the fixes' own bugs were found within an hour, and three of them came from one change: endings that wait for the ledger. An order whose ending is withheld is neither working nor ended, and each reader has to know that. Mass cancels over FIX and streams, and withheld FIX rejections, are the likeliest places for more.

No outside pass has yet run the fixes to the vault, the custodian, successions, makers or standbys, beyond the finds' own scripts.

## Figures
Each is one run on a busy machine.

| what | before | after |
| --- | ---: | ---: |
| the ledger stands, when a validator with syncs of 25 ms is needed | 47 s | 4 s |
| written under 40 cancels a second, in the find's script | 29 GB | 91 MB |
| a halt meanwhile | 26 s | 0.9 s |
| a maker that streams 128 assets, cores | 0.93 | 0.14 |
| the same, written | 108 MB/s | 2 MB/s |
| a maker's rule over HTTP | 1.07 ms | 1.10 ms |
| a maker's stop | 1.09 ms | 1.22 ms |

The main job's wait was not measured. Two changes may bear on it at full size. A client now turns to its second relay when a seal is slow, which in one small venue was over half the time. And the consensus engine's mailbox has four places.

## Tests that depended on a hash
A new field in a verdict changed every block's hash, and with it the simulator's lottery. Three tests then lacked the fills that they are about. They now keep their seeds and add more. A second reader found each as strict. The test of labels also caught a new one with no known answer.

## Scripts that a right fix outdated
Three of the finds' scripts took the new refusal, or their own harness's fault, for "cannot tell": money 3, emergencies 7 and core 3. Each has a successor that passes, which the review read. One variant of desk 7's, `--exec-id`, still exits with 1: a slice's fill has its block's status in the session and Filled in a drop copy, and only `docs/fix.md` was corrected.

## Checks of 62570bb2
- `.ci/run` passed whole in 2,042 s on a quiet 32-core machine, with warm dependencies: 2,894 tests, and the vault's. An earlier run, of 54568ba8, was stopped as it reached the venues. It had the four failures above, and no other.
- 59 of the finds' scripts, or their successors, ran again on the tests' build, nine at a time. 57 exited with 0, one of them once it was told where the Python client is. `f_small.py` exited with 1, for `--exec-id` alone. `first_machine_halts_on_its_return.py` ran out of the 420 s that it was given. With longer it exited with 0, after 425 s.
- The capture test ran for 1,000 slots, half its usual length, beside those scripts. None of its 2,850 tests fired, and both planted leaks were caught. It would have seen 14 to 40 µs.
- `check.py --same-traffic` passed, with 4,000 traders for 60 slots at 0 and 50 orders a second.

Of the newer passes' 25 scripts, only the flapping node's ran on this commit. The others ran on the builds that fixed them.

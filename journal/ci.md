# How the tests are run, and what the operators' program holds

## The problem
At 5c40f285 CI took 39 to 58 minutes on 32 cores. `cargo test` ran 50 programs one after another, each waiting for its slowest test, and the first that failed hid the rest. Four builds ran in a row, and `blackbox.py` came last and alone.
The tests on virtual time alone were 7.5 processor-hours, which is 14 minutes of 32 cores, and the README's command ran nearly all of them. The program that operators installed held the simulator's liars and a command that makes a node mint cash,
and after `cargo test --release` it held the tests' hooks too.

Unless it says otherwise, each time below is from four cores of a machine whose other 28 were busy, with no debug information.

## Consensus in a crate of its own
`qm-validator` held the pure core and 2,782 lines around commonware's generics, so each edit to the ledger generated that code again, and the simulator waited for it.

| crate | seconds to build, side by side |
| --- | ---: |
| `qm-consensus`, which does not depend on the ledger | 122 |
| `qm-validator` | 30 |
| `qm-validator-process`, which joins them | 13 |

A new crate alone would have gained nothing, as a generic function's code is made by its caller. `Service::start` and `final_blocks_after` therefore take `Block`. The proof was an accident: `silent_links.rs` still ordered `u64`s, and took 111 s to build,
where `loopback.rs` took 11. It orders blocks now. Only the example `block_latency` pays that price, and CI only checks it.

- **Opaque bytes** would also have cut the tie to `qm-protocol`, whose edits still build consensus again. But consensus refuses a malformed block as it decodes it, and the core would have had to decode each block a second time. Not tried.
- **The process in `cli`** would have made its eight tests wait for that crate, and made its library public.
- **The hostile validator** was `cfg(test)`, and `restart.rs` needs it beside a real core. As a unit test of `qm-consensus`, with the process as a dev-dependency, it would have built consensus twice in a row. It is the feature `testing` instead.

## The harness behind a feature
`cli/src/lab` has the staged venues, and is the only user of `qm-sim`. A crate of its own would have needed most of `cli` to be public, and a third crate for the program and its tests. The feature is on by default, so the README's first command is unchanged.
`.ci/check-dist` looks at the dependencies and features, and for four strings in each program. It also requires each string in the tests' build, so that a rename cannot make it pass for nothing.
Still compiled for operators, and not reachable from a command: `net`'s cable, and the client's `has_no_secrets` and `send_invalid_orders`.

`scripts/dist` names its target, since otherwise build scripts are compiled for v4 too, and die on a processor without AVX-512. Each program takes 25 minutes of processor time to build, and is 51 MB.
It strips with `install`. The profile's `strip = true` left the symbols in, which the check noticed. The likely cause is an override for the package in a local Cargo configuration.

## Groups
nextest gives each test a process, so nothing waits for a program's slowest test. That broke two things that one process at a time had hidden.
- **Ports.** Eight places chose their own, from ranges that overlapped. All use `Ports::claim`. `up` also took its four usual ports after finding them free, which two that start together both do: it first claims port 7699. That race was found by reading.
- **Turns.** The runbook's venues took turns through a mutex. A venue now counts as ten of the runner's threads, as it was allowed [ten cores](bugs/S4-the-runbook-on-a-crowded-machine.md) before, and a flood as all of them.

A test's group is the first whose filter it matches, and the last filter matches all, so no test can be in two or in none. The step `groups` checks that all the same. Lanes that were each other's complement would have needed every filter written twice.
What no filter names is taken to need the real clock, and a new program in `cli/tests` to be a venue: a wrong guess that way costs seconds, and the other way a flaky test.

| way to share the machine | why not, or why |
| --- | --- |
| venues beside the rest, protected by priority | fastest. But nodes make stock at nice 10, cores are slower while all are busy, and every flake on record (S3 to S7) came on crowded cores. Not tried |
| venues on 20 cores, by `taskset`, and the rest on 12 | no gain in core-minutes over taking turns, as a venue's cores are set aside either way. Builds would also share the venues' disk. Not tried |
| **venues last, with the machine to themselves** | what they had before. It costs the cores that they leave idle |

Before the venues, everything runs at once, in three priorities. The build and the everyday tests come first. The slow tests and the other builds are at nice 19, and the sweeps in the idle class. A sweep starts a thread on every core, so at equal priority
a long test on one core would get a third of it, and end last.

| group, at f7c4691d | tests | time |
| --- | ---: | --- |
| building them all, from nothing | | 12.6 minutes, 48 of processor time. Consensus and its tests are 13% |
| `sockets`, beside a build at nice 19 | 245 | 87 s, of which one test waits for 80 |
| `quick`, as first drawn: all on virtual time but the simulator and the statistics of matching | 1,020 | 1,270 s in all, with eight cut off at 15 s |
| the simulator's `planted` and `traps`, which had been guessed to be cheap | 25 | 288 s in all |

On two cores the build leaves some five minutes for tests, so the dearest modules of `quick` went to `slow`: the node's forks (121 s), the client's archives, pads, recovery and replays (219 s), consensus (103 s), and a few more. Four traps stay, for a whole venue.
Less optimisation in the tests' build would shorten it, but the venues would then run another program than the one whose limits they test.

The 21 statistical tests of `matching` were first among the sweeps, which run three at a time. Only some of them use more than one core, so they are slow tests that start early.

`other_builds.rs` tries eight labels at once, on eight copies of the program. All are written while none runs, because a file that any child holds open for writing cannot be run.

## The commit in `--version`
A build script would compile the whole of `cli` and its tests after each commit. The macro of `git-version` is in `main.rs`, which is all that is compiled again. Its look at the tree may write git's index, which it also depends on, so `.ci/run` refreshes that first.

## What it came to
All at da3d0fd8, from clean checkouts, on 32 virtual cores with AVX-512. The crates were downloaded, and nextest was installed.

| | target | measured, once each |
| --- | --- | --- |
| `.ci/run` | 20 minutes | 19.5. The venues began at 12.6, after the sweeps. Another build had two of the cores throughout |
| `scripts/test` on two cores | 30 minutes | **33.6:** 26.1 to build, 5.8 for `quick` and 1.6 for `sockets`. The other 30 cores were busy. Building nextest would add to it |

An earlier try on two cores, which it shared with other work, took 28.5 minutes to build, and was stopped. The build is what is left to cut.
`cargo install --git`, from a local clone with the README's flag, gave a program with 512-bit vectors.

The tests on the real clock passed five times running: in that run of CI, and four more. `sockets` ran beside two builds and the sweeps, at a load of about 100. `venues` ran three at a time, as in CI, in 400 to 426 s, and twice with builds for AVX2.

## A cheaper build on few cores
Processor time of every call of the compiler in `scripts/test build`, from nothing, at cdf23398, once each. Dependencies were a quarter of the first row, and consensus with its tests 15%.

| build | seconds | |
| --- | ---: | --- |
| as it was, in 16 units for each crate | 2,938 | |
| level 1 for consensus, the gateway, `cli` and three small crates, and level 0 for seven dependencies | 2,559 | we had guessed at twice that gain. It would also test a slower program than the one that ships |
| **one unit for each crate** | 2,240 | chosen, for four cores or fewer. Consensus takes half as long. On 32 cores, of which others used some, the build took 4.6 minutes and not 3.2 |

At 3edf5c63, `.ci/run` took 21.9 minutes from a clean checkout. The sweeps ended at 14.4, and the venues took 7.5 more.
On two cores, beside three venues for most of the time, that commit's build took 24.1 minutes, against 26.1. The tests were not then run.

### Optimising only what computes much
Processor time of the whole build, once each, at a load of about 50 on 32 cores, which makes each figure a half larger than those above.

| | minutes |
| --- | ---: |
| level 0 for `cli`, consensus and its process, and level 1 for four more crates | 39.8 |
| **level 0 for those, the gateway and 19 dependencies, and level 1 for the ledger and its followers** | 31.7 |

Dependencies were 37% of the first row, and the gateway with its tests 9%. We had turned lower levels down because the tests would run a slower program than the one that ships.
So they apply only to the everyday groups, on four cores or fewer. CI, and every venue, keep the optimised build.

## Four venues at once
A venue is cheaper than when it was given ten cores, so four now share the 32. They took 5.9 minutes, and not 7.5. With that, `.ci/run` took 18.0 minutes from a clean checkout at bfdbdee0.
One venue's test failed in that run, for [a cause in the replay's recorder](bugs/a-record-that-lacked-a-proof.md#and-one-that-had-a-proof-too-many). The everyday profile for few cores has not been timed on two.

## Cores of their own
CI took 35 minutes, and the aim was 20. **It takes 32, with more tests in it.** This is 5c8cb78b on 32 cores of family 26, once. The tests' libraries and the programs of earlier formats were built already, and a tester had six of the cores for the first five minutes.

| step | took, s | ended at, s |
| --- | ---: | ---: |
| `older`, `format`, `fuzz`, `python` | 0, 2, 19, 38 | 39 |
| `build` | 135 | 136 |
| `clippy` | 339 | 340 |
| `everyday`, `s3`, `groups` | 273, 145, 13 | 567 |
| `dist` | 795 | 796 |
| `slow` | 783 | 919 |
| `sweeps` | 943 | 1,079 |
| `venues` | 860 | 1,939 |

- **Pinning.** `scripts/own-cores` holds each venue to four, six or seven cores, so five to eight run at once, and none runs alone. The 41 tests take 4,768 s in all, in 14 minutes. They now include the nine floods and two more upgrades, which by the old rules would have added some 17 minutes. The runbook keeps its one-second slots on six cores.
- **The old programs** are cached by commit, patch, compiler and flags. Each took 20 to 25 minutes of a core, and there are now three.
- **A test that cannot run** fails if `CI` is set.
- **Venues beside the sweeps, by priority alone, failed at once.** At nice -20 the runbook's first venue still ran out of sheets, and its nodes fell silent. Nodes put their background work at nice 10, below the sweeps that we had raised. With separate cores the same 18 tests passed.

That run failed one test, as four new hash labels were not listed as local. After that was mended, the test passed, and the 41 venues passed a second time.

What is left is the first phase: 18 minutes in which all cores are busy. The slow tests and the sweeps are most of it. One sweep of 500 schedules is 43 minutes of a core. The desk's new test of rollbacks is 8, and the archive's tests of mending several each. Twenty minutes needs cheaper schedules, or passes that are reused when a test's program has not changed. Neither was tried.

## The loop for one crate
`scripts/test crate DIR` builds incrementally, with only the cryptography fully optimised. At first each choice of packages turned on other features of `syn`, `tokio` and others, and so built most libraries again: over ten minutes on a crowded machine. Cargo's own cure is not stable yet. `qm-features` has no code, and names the tests' features as dev-dependencies, so selecting it too reuses the workspace's build. After that, an edit of `protocol` and its tests took 13 s.
As ordinary dependencies those features would have put the tests' hooks into `cargo build`.

## The split of the program
`cli` became `home`, `serve`, `trade`, `admin` and `lab`, by moves alone. `folder.rs` called upwards in three places, so cards, thread pools and the folder of predecessors moved down into `home`. The crates are side by side in `crates/`, as a folder of their own would not match the workspace's one pattern. `gateway` is not yet split.

## With the 18 rounds
`.ci/run` passed whole on 667aca89, in 1,888 s on a quiet 32-core machine with warm dependencies. All but the venues had ended at 926 s, and the 44 venues took 962 s more. Later commits change only documents.
An earlier run, on 17ad9113 beside other work, failed two of the simulator's tests and the list of refusals. It was stopped after 19 venues had passed.

## From 41 minutes: what was found, and why it is not 20
From a fresh clone `.ci/run` took 41 minutes: 24 in which all 32 cores compute, and 16 of venues. **No whole run was made for this entry.** We reckon that it now takes three to five minutes less. Times below are processor time, on a machine at a load of 100 to 200, once each unless it says otherwise.

We ran 235 of the slow tests outside the simulator for up to eight seconds each, under `perf`. That took five minutes of three cores, and showed what two passes over the simulator had not: **the rigs of the other crates never had its memory of checks.**
Three quarters of the archive's, the client's and the ledger's long tests was curve arithmetic, and about 60% of the desk's. Every follower checked every certificate again, and an archive did so at each stocktaking.

| change | test | seconds before | after |
| --- | --- | ---: | ---: |
| `Stage` and the client's rig remember what has passed | archive: a hole is filled from another | 71 | 24 |
| | archive: a damaged list of proofs | 42 | 15 |
| | client: a slot is unchecked only once… | 12.4 | 4.2 |
| | client: a restarted trader's pads | 13.1 | 6.6 |
| | node: a backup from before many restarts | 10.9 | 4.8 |
| | desk: venue 66 | 27.0 | 12.4 |
| | ledger: a day from each phase of a rotation | 33 | 26 |
| the rig opens the simulator's memos, together with the crews and the units below | desk: venue 66 | 12.4 | 10.4 |
| mimalloc | the ledger's five models | 64 | 46 |
| | matching: an owner that learns, among 100 | 9.9 | 7.6 |
| no search for a crew while nothing is marked or cut | 24 schedules of three kinds | 98.8 | 97.1 |
| one unit of code for each crate that the simulator runs | 4 schedules, three times | 14.3 to 14.5 | 13.5 to 13.8 |
| | building those crates and its tests | 663 | 564 |

**The single units were taken out again.** In them the compiler writes labels of up to 16 bytes into the code, where `other_builds.rs` cannot find them to change them, so that test failed.
The schedules ran old beside new on one core, and their timelines were the same to the byte. The search for a crew had been 23% of what was left of the first test. The desk's test of rollbacks, put at 8 minutes above, is 82 s.
The ledger's test of rotations gained little, though four fifths of it was on the curve. We did not look into why.

What is remembered is every byte of key, digest and signature, so a false signature is always checked, and a good one is taken unchecked only if this thread has made or checked it. It is on only under nextest, because two benchmarks borrow `Stage`, and would have been flattered.
`.ci/check-dist` looks for it in the operators' programs.

Installing Chromium took 49 s here, and CI did that between the phases, with every core idle. It is now a step of the first phase. The three tests of the doors ran last among the venues only because of their names, and now start early. That order comes from reading them, and was not timed.

| weighed, and left | why |
| --- | --- |
| applying a block once for all followers in the simulator | all ledgers together are 7% of a schedule |
| more memos there | the profile is flat. The allocator is 16%, BLAKE3 12%, and signing 6%, each in many small calls on different bytes |
| sharing dependencies among the three `dist` builds | build scripts and macros are shared already. The rest needs flags for each package, so a wrapper round the compiler, and the field's crates must still be built for each level. By the shares above it saves some 15 minutes of a core, or 30 s, and changes what is shipped |
| one unit for each crate in `dist` and the older programs | perhaps a minute. But three builds in a row would each wait on one core for consensus, and the shipped program would not be the one that was timed |
| packing the venues tighter | 4,768 s on 5.4 cores each, on average, is 805 s of 32 cores, and they took 860. So perfect packing would save a minute |

**Twenty minutes cannot be had this way.** The venues alone hold 32 cores for 16, and the sweeps and builds need some 13 more by our reckoning. What is left is to let work in the idle class use the venues' spare cycles, which may bring back the flakes of crowded cores, or a second machine.

## The last runs
`.ci/run` passed whole on 09bab1f4, in 2,141 s on 32 cores of family 26, with warm dependencies and the older programs cached. The sweeps ended at 1,155 s, and the venues took 985 more. The capture test had three of the cores for the first 14 minutes, and a fresh clone's build and demo ran beside it for five. Later commits change only documents.
An earlier run, on 7e0a9e1b and 25 cores, failed three tests. Two expected `genesis`'s limits for the larger circuit, and now expect the new ones, which a second reader found as strict. The third failed for the single units above.

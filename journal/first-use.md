# A first use, from the documents alone

Every door was tried against running venues: one from `quillmark up`, and one set up by the runbook on loopback. What broke:

- **Makers could be denied their quotes.** All guests shared 256 sets a slot, and a maker's fills have no prices without them. Now each
  maker has an allowance of its own, and gets each of the last four seals that its link has not had. Traders now get
  [the ticker](ticker.md) instead. If one block seals two slots, only the later one's quotes are sent.
- **A record from `audit --follow` did not pass `audit`**, three times in three. A venue that is trading nearly always has a result whose
  proof is yet to come. Holding blocks back until nothing is owed was not built: when proofs take over a slot, that moment never comes.
  The auditor says `--unfinished` instead. It tells those findings by their words, so a test pins them; they should get a type.
- **A failed disk was kept from those who were already waiting.** Streams went quiet, and `quillmark order` hung on. Both are now told.

## The demonstration on two cores
All runs were pinned to two cores of a machine with 32, whose load was between 45 and 210.

| opening stock | seconds | with a busy loop on the same two cores |
| --- | --- | --- |
| 10 | 44, 91, 46, 47 | failed at 151 s, waiting for stock before the last act |
| 24 | 45, 52, 45, 52, 48, 55 | 79, 93; and one run that a full disk ended at 149 s, when it was on its third try at the traffic act |

Stock was then made in the idle scheduling class, so any other program on those cores starved it. The slow run and the failed one both waited
for stock, so the demonstration now opens with enough for its whole story. The load differed from run to run, so the rows are only roughly
comparable. The traffic act can still fail on a machine that is starved enough.

## Nice 10, and not the idle class
The kernel weighs a normal thread at 1,024, one at nice 10 at 110, one at nice 19 at 15, and one in the idle class at 3. That holds against other programs
as much as against our own runs. We ran the demonstration on two cores beside two busy loops, in pairs on neighbouring cores that changed places each
time. The rest of the machine had a load of 170 to 370.

| background threads | seconds | |
| --- | --- | --- |
| idle class | none of 3 ended in 200 | one had not opened after 100 s |
| **nice 10**, beside those | 73, 67, and one that had not ended in 200 | in that one, runs missed their deadlines |
| nice 19 | none of 4 ended in 150 | three were still in the second act, two of them waiting for proofs |
| **nice 10**, beside those | 89, 51, 102, 82 | |

We expected 19 to do as well and to spare the run more, since a small venue has some sixty background threads. It did spare the run: its first fill took 0.6 to 2.4 s,
against 0.7 to 6.7 s. But proofs starved. At full size, nice 10 was within the noise of the idle class (`holding-full-size.md`).

## The runbook, run as written
- **Upgrade.** `runbook/upgrade.rs` rolled seven nodes, two relays, four validators, the price source and three daemons from one build to the next, which differed in the
  engine and the node, and then rotated the keys and replaced a node. Two traders sent 117 orders meanwhile. 115 filled and were proved, and 2 were in a slot that was refused. No bond was
  touched, and every balance was right. With the machine overloaded, a build upgraded to itself refused 102 slots of 264, and in another run 174 of 446, and still lost no order or bond.
- **A release that changes the ledger** stopped the first node that it was put on, with "check the version", so the test does not get past that node.
- **systemd** would not start here, as it was not the machine's first process. The units' own command lines ran, as their own user and in their own folders.
- **What the runbook lacked:** that the price unit's file must exist first, that the units expect folders named for the role, and a Prometheus configuration with the job name that the rules need.
- **A slow stream could not be told why it was closed**, since the reason had to go through the very socket that was full. It now waits there for a minute. What the
  client sends meanwhile is thrown away, or one that is stuck in sending would never come to read it.

## A fresh clone, on two cores
Two quiet virtual machines, each with two AMD EPYC cores and 8 GB, and nothing built. The crates were already on disk, so no download is timed.
Memory is the whole machine's, sampled every five seconds.

| | at f672704 | at a6901cb |
| --- | --- | --- |
| `cargo run --release -- demo` | 9 min 44 s to build, and 44 s | 7 min 57 s, and 38 s |
| `cargo test --release --workspace --no-fail-fast` | 29 min 44 s, of which 16 min 47 s building. **Two tests failed** | 30 min 50 s, of which 16 min 49 s building. **All 581 passed** |
| the tests' peak memory | 3.9 GB | 2.5 GB, while building |
| the tests' disk | 4.7 GB in `target` | the same, and 5.4 GB at the peak |

At a6901cb the simulator's tests took 245 s, the runbook's 222, FIX's 79, trading's 59, the demonstration's 39 and the replays' 38. No other binary took over 30.
At 16207f2, which adds tests, we ran only the simulator's 91 (255 s), trading's, and the nine of `verify`, and all passed.

What that found:
- **A server's port was taken as it started**, which failed `tests/trading.rs`, and could as well have failed the demonstration. Local venues took ports from 20,000,
  "below those that the kernel hands to callers". This kernel hands out 16,384 to 32,767. They now take them from 10,000. A kernel that starts lower still could do the same to us.
- **A test had gone stale**: it looked for a misspelt field in an error's text, after that had moved to the error's cause.
- **One test took 3.2 GB**, as it ran all 35 triples at once. It now runs the same plans one to a core.
- **The runbook said that the ledger stops** when two of four validators are wiped. Ours went on, as `consensus/rejoin.rs` allows. So `recover = true` was followed by hand only on a ledger
  that was not stuck. `validator/tests/loopback.rs` has the test of recovery.
- **`quillmark up` takes 4.8 GB of disk** after five minutes, and then no more. Nothing said so.
- Two pages still had background work in the idle class. A replay's progress read "68s of 30". The repricing example ended in a traceback.
- A closed pipe made a command panic. That is [since mended](bugs/K21-closed-pipes.md).

**The documents' other commands.** These ran on the two cores at both commits, and did as the pages say: those of `trading.md`, `making.md` and `audit.md`, with a node that lied, and nine kinds of bad
input. So did the runbook, from `keygen` to a replaced node and wiped disks, with slots of 2 s and a stock of 12, and replays of 100 traders, with `check.py`, `--same-traffic` and `check_faults.py`.

| also run | where, and at what | |
| --- | --- | --- |
| the demonstration with 256 open files | two cores, f672704 | 42 and 40 s |
| `simulate -- 0 10`, and seed 356 with its log | the same | none broken. A command with `-p` builds many crates again, which took 3 minutes |
| `capture --slots 40` | the same | It ran, missed a planted leak in so few slots, and said that it shows nothing |
| the demonstration, built for plain `x86-64` | two cores of a busy 32, shortly before a6901cb | 49 s |
| `replay.md`'s first example | the busy 32, a6901cb | no slot refused, and `audit` and `check.py` pass |
| `browser.mjs`; `fuzz/run 10`; MPyC with 5 orders; the examples `costs`, `keys`, `fan_out`, `on_shares` and `proof_costs` | the busy 32, between the two commits | all ran to their end, and none failed |

**Not run here:** anything with `sudo` or systemd; an upgrade from an older build; the whole capture test; 500 schedules; `--same-traffic` at 4,000 traders; `performance.md`'s runs. FIX, WebSockets and
the three steps of a replay on separate machines ran only in their tests. Nothing was tried on ARM or macOS.

## The desk and emergencies, from the manual alone (1241d648)
A reader who wrote none of it killed a daemon nine times in mid-block, restored it three times more, and saw no overfill. Limits, cancels and replaces held in races, none of 86 variants of the files was misread, and every decree and measure did what its page says.
The faults that could cost money or slots are [mended](bugs/G9-what-the-desk-did-not-know.md). So are these smaller ones, but for the cause that a barred key is given:
- `POST /v1/parents` needs `slots`, though the command has a default. The manual's own `limits.toml` refuses its own block.
- `cancel` of an order that was replaced says `cancelled`, while the replacement goes on.
- A frozen account's order says only that it was not in the slot, and its status is `ready`. One that a new key bars ends `expired`, with the wrong cause.
- Slices that are found after a restore have no `parent` or `user` in the export. A block that `halt` stops says "cancelled by owner". `min_position` may be above `max_position`.

Reading the changed tests found three successors that are weaker. `a_peak_that_nodes_cannot_keep_up_with...` takes its edge from the code's own message, where it pinned two numbers. The cases of `a_venue_whose_tapes_no_node_could_fetch...` that should pass do so on any other error. Both have since been mended: the numbers are pinned, and those cases must succeed.
`the_one_sound_triple_among_five...` has new plans, and its old ones, which now pass, should be kept as an ordinary test.

## Every command in the manual (0f7c497d)
Three venues ran on four cores: one from `up`, one founded by the runbook with a trustee, and one founded by 5c40f285 and then upgraded. The last two had a stock of 16 or 24 slots, and short notices.
For seven minutes they shared the cores with a build, so the longer times below are under overload. No answer was wrong then: a withdrawal said `NOT VERIFIED` while proofs were late.

| page | what was run | took |
| --- | --- | --- |
| README, trading | `up`, every command, both Python samples, `trade.py`, every HTTP path, the stream, and 15 mistakes | 20 to 100 ms. An order was proved in 1.1 to 2.1 s |
| desk | every command and stream message. `limits.toml` and a list with a BOM and CRLF, a list with semicolons, UTF-16 | 30 ms; the block 4.4 s |
| FIX | every sample message, Day and GTD, `fix.toml`, a drop copy, from a bare socket | |
| making | every command, path and stream message, and `reprice.py` | 20 ms; `rule check` 0.6 s |
| operating | keygen, genesis, both feeds, admit, deposit, withdraw, old books, accept, floor, the self-test, new-epoch, a replaced node, a lost disk of each kind, the last resort, `trace` | 1 to 3 s, or up to 15. `genesis` 4 s, a new epoch 27 s, a new account's deposit 22 s |
| emergencies | a decree for the prices, a relay and the custodian; `relays`, halt, freeze, rekey, veto, cancel-rekey, and a fill with the new key | 3 to 15 s |
| CHANGELOG, succession | the seven steps from 5c40f285; then a fill, a withdrawal, an audit with the old viewing key, and the last resort. Every balance was right | 1 to 3 s a command |
| audit, archive | each form of `audit`, `viewing-key` and `verify`; a second archive that names the first | 41 slots in 3.4 s |

**Release 5c40f285's pages.** Its two example programs, its rule files, commands and requests work unchanged, but for what the changelog lists. No path or field has left either daemon's OpenAPI description, or the JSON of `status`, `audit`, `history` and `rule show`, and no metric has gone.

**Where the page was wrong.**
- `--ledger DATA...`, in the last resort and the upgrade, fails as written. Each copy needs its own `--ledger`.
- The maker's first commands, pasted together, ran before the daemon had started.
- An order with 537=0 gets a Reject, as the dictionary forbids it. Nothing said that a drop copy is silent until it answers a TestRequest.
- A succession's first step waits an hour for the floor, and afterwards the old `genesis.json` reaches nothing. The last resort's `NOT VERIFIED` was not listed.

**Where the program was wrong.**
- [Four faults of the operators' commands](bugs/O20-an-operators-slips.md).
- An audit of slots that had not happened yet waited without saying so. With `--archive`, it took a third of a second for each slot whose proofs had expired. Both have since been changed, and were not tried again.
- Not mended: after `cancel_parent`, a stream gave `stopped`, `working` and `stopped`. `--daemon http://HOST:PORT` is taken for a folder. A deposit in `USD` is refused with a list that leaves out `cash`.
- The runbook's venue of three accounts took 2 GB for each node in 45 minutes.

**Not run.**
- For lack of time: `demo`, a repeated `up`, a second `console`, all of `replay.md` and `capture.md`, `vouched`, `recover`, `--departed`, `--no-other-copy`, a succession from this format or after a failure (`release`, `--lost-validators`, `--never-started`, `--latest-records`), a halted venue, and S3.
- `sudo`, `useradd` and `systemctl`, as the machine is shared and has no systemd running.
- Builds, test suites, cargo's examples, the Rust sample, `testing.md`'s scripts, and anything at full size or on several machines.

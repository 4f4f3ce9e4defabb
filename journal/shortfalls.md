# What falls short, and what we would do next

## Speed
`docs/performance.md` has the runs.

| target, at 40,000 traders | what we saw |
| --- | --- |
| slowest 1% under 1,000 ms over 600 slots, with the stock not shrinking | **Missed.** 2,648 ms, with no slot refused, and the stock fell from 60 to 37 and came back to 56. The best of many 25-slot runs was 1,018 ms |
| under 3,000 ms with `two-down` or `liars` | **Missed.** Slots are refused, so the slowest 1% wait for ever |
| three nodes keep up | **Missed.** 23 of 60 slots were refused |
| proofs within 5 slots | **Missed** over 600 slots: 6.5 s. About 3 s in the short runs that kept up |
| a node uses 3.5 cores, 80 MB/s and 12 GB | 3.1 cores and 8.0 GB, but **83 to 89 MB/s** |
| one 32-core machine holds 250 orders a slot under 1,000 ms | **Met on a quiet host**: 253 to 271 ms, over 30 slots. On a busy host an earlier commit took 1,670 ms, and that was not tried again |
| 40,000 traders on their own connections, on 100 small machines | **Missed.** A core carried 77 traders, and not 308. Since then 400 take a fifth of a core on loopback (`own-connections.md`) |

**The cause is one thing: there is no slack.** A run sends 32 MB a node in 39 rounds, and takes 0.7 to 1.0 s on our machines. Runs cannot overlap, as each
starts from the last one's balances. So when a run takes a whole slot, a queue forms that nothing drains, and any fault turns into refusals. With slots of 2 s,
one run of `two-down` refused nothing, and its slowest 1% was 3,976 ms. Next, in order of what we expect from each:

1. Take the balances off the trader's path. They are two fifths of a run's words. Deal the traders one slot early, or rewrite only part of the table in each slot.
2. Open long rounds through one node for each slice: 8/7 of a word in place of 2.
3. Let a making survive the loss of one member. Today one paused node ends all eight that are under way.

## Accountability
- A node keeps its bond if it sends a wrong share late in a making by exactly five, signs columns that do not parse, or keeps back only its nonces. No answer is
  wrong. `docs/security.md` says what each would take, and why keeping back words can never be punished.
- Three or four nodes stop trading after two to four proofs in a row have failed after their permits, as the openings that are left are kept for five.
- Nobody can have a slashing undone. The simulator found one way in which all seven honest nodes were slashed, in 20,000 schedules. There may be others.

## Testing
- When the nodes alone were split 3 and 4 for 7 s, nothing traded until the split healed, in two runs of three, one of them after the fix (`docs/promises.md`).
  A triple that is cut off at its deadline with no round done should count as stalled. No fault run has been made on slow machines since the work was cut.
- With two of four validators' disks lost, the ledger starts again only on all four operators' word, and with three it cannot.
- The 20,000 schedules ran once, at 5d623ba, and 11 failed. Their causes are fixed, and only 500 have run since.
- The simulator's consensus is a model, and its striped rounds are one chunk long. Longer ones have four tests of their own, and every real replay.
- The capture test predates the allocator, the hush and the stripes, and does not cover the trader's daemon.
- A client's call to the validators with evidence has been run in the simulator only. Evidence at full size is measured from its shapes.
- The fuzzers ran for two to four minutes each. The `node` target manages nine inputs a second, and has seen about 3,000.
- A node's memory rose from 4.4 to 6.8 GB, and from 4.8 to 7.7 GB, in two runs of ten minutes at full size. The allocator now gives idle blocks back, which keeps a node flat at 1,000 traders (`allocator.md`). No test measures a whole process's memory, and a relay's rise of 135 MB in one soak is unexplained.

## Use
- A command whose reader has gone, as behind `| head`, panics with "Broken pipe" where it should end quietly.
- The units' command lines are run in the tests, but never under systemd, so its sandbox settings are untried.
- In a long stall a relay lets go of the oldest transactions, and says so. The client sends rules again by itself, and references and instructions are their sender's to repeat.

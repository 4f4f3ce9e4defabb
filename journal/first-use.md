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

# History waits for its archives

## The problem
Servers [kept an hour, and raised an alarm](the-archive.md). So an archive that was away for an hour lost fills, evidence and proofs for good ([KN1](bugs/KN1-history-pruned-unarchived.md)). That design was chosen as a dead archive would otherwise fill every disk. Confirmed data now comes first: the venue stops trading before it deletes any.

## What a server is told
| option | why not, or why |
| --- | --- |
| the two times that an archive already gave | they pass over holes and over proofs that it has given up, and the ledger's time can be set back |
| one height, up to which it has everything | one hole that nobody can fill would hold that still, and so stop the venue. Any archive that was started late has such a hole |
| that, and a list of the proofs that it lacks | a lost hour is 10,000 hashes in each answer |
| **its height, its holes, and for each seat the height up to which that node has nothing that it lacks** | under 5 KB. A lasting loss keeps back only what lies in it |

Nothing of that is kept on disk. A server that restarts deletes nothing until it has been told again.

A proof's file is named by the slot in which the node filed it. We first meant to compare that with the archive's progress. But a tape's proof can be filed days before a result stands on it, and a node that was down has not renewed the name. So a node notes its ledger's height when a proof's time is up and nothing uses it, and waits for the archives to pass that.

## Whose word
All named archives must agree, so one that lies or loses its store costs nothing. But then one dead archive of two would stop the venue, and the second is there to prevent that. So one word is enough once the disk is down to twice its reserve.

At first an archive's last word stood for ever. But one that has died may have lost its store, and the servers would go on deleting the only other copy of its last hour. So a word lapses after a minute, unless room is tight.

## Refusing slots with no new rule
Nodes sign empty tables, and the ledger refuses the slot for its floor. A node that did so alone would stop nothing, as three receipts place a packet, and a validator has no table to empty. So each server that is short tells the nodes, and they all act once three nodes or a third of the validators have. With a lower count, corrupt servers could stop trading.

We assumed that refused slots make no proofs. They do, as a sheet is made for every slot. So while slots are refused for room, a node deletes the proofs of those slots' sheets at once.

## What it costs
A disk grows while an archive is away: by reckoning 5.5 GB an hour at a validator and 20 GB at a node, at full size. One or two nodes with smaller disks than the rest still fill them and halt. Traders are not told why slots are refused, as a reason of its own would be a new rule.

Archives must be upgraded before servers. An older one does not answer, so a newer server keeps everything and raises `Unarchived`.

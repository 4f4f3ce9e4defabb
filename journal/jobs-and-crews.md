# The ledger opens every job, and names its crew

**The problem.** Nodes make tapes and sheets, join them late, run slots, prove them and look into failures. Each needs
three things: randomness that is never used twice, a rule for a node that has forgotten what it signed, and agreement on
whose commitments go into a challenge. The last is consensus in disguise. If each node takes "whoever answered in
time", two nodes hash different sets, and the proof stalls or, worse, opens two sets of columns.

These options were weighed on paper, before any code. Only the last was built.

| option | for | against |
| --- | --- | --- |
| each kind of work has its own names, timers and recovery | nothing to design first | five state machines, each with its own way of using a mask twice |
| nodes agree among themselves on who is in | no trip to the ledger | a second BFT protocol, which stops when four nodes are down |
| all who answer post a root on the ledger, which closes the roll after a grace period | a job survives two faults | a trip to the ledger and a grace period inside every job, paid in full whenever a node is dead |
| **the ledger names the crew first, and all of it must answer** | no agreement inside a job; one rule for amnesia: work only on jobs opened after you came back | one stalled member costs the job |

**The choice.** A lost job is cheap wherever nobody waits for it: there is a stock of tapes, and proofs trail. The one
job that a trader waits for, the run, has no roll to agree on, so there any five of the crew suffice.

Three things followed.

- **Every slot proof is made by three nodes**, even when all seven are well. The first design had a full crew prove, and
  a small crew only in emergencies. That is two paths, of which the one that matters most runs least. It is also seven
  provers' work for a proof that holds three nodes' columns. The price is that a liar among the three is not named on
  the spot, but by an inquiry, which failed small-crew runs need anyway.
- **A full crew's result needs five votes, not three.** With three, kill the three signers and one more just after the
  result is final, and the survivors may hold no copy of the state. Any five signers include one of any three survivors.
- **A run's words are not written to disk.** At full size they are about 20 MB a node a slot, and our test machine's
  disk synced 217 MB/s for all seven. The result names the hash of each round, so any three can open the words again
  without any risk of a second transcript.

**A hole in the first design.** It tested an order's flag by opening it times a random square. If the root is zero, an
order becomes cover: by chance once in 2^31, and at will if all seven collude, with a proof that verifies. The tape now
carries the root's inverse, and its proof multiplies the two.

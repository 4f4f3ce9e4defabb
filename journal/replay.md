# How a replay is staged

**Problem.** The same run must work on one laptop and on a hundred machines that share no disk, with faults that strike at known slots,
and a record whose every table comes from where it claims to.

**The ledger is the only channel.** A coordinator that told machines when to kill what would be a second network to secure and to keep up
during partitions. Instead each machine's host runs a client with no accounts, and so learns the slot clock, the verdicts, the proofs and the
slashings from certificates. A full follower would have done too, but each one is sent every packet and outcome, and a hundred of them would
load the validators that are being timed. One thing has since been added beside it: after the last slot each machine asks the recorder's whether it
may leave, as servers had stopped before the recorder had its proofs.

**The clients leave, and that ends the run.** Balances must be read from a state that the recorded blocks name and that the nodes still
have. While slots go on, that state moves every second. Once the traders have gone the ledger refuses slots for want of them, the state stands
still, and silence is still counted, so evidence still comes in.

**Faults begin a tenth of the way into a slot.** At the slot's boundary a kill would race the receipts, and at its middle it would find the nodes
idle. A tenth in, the previous slot is usually in mid-run. This was fixed before any run, and is the unkind choice: one fault can delay the slot
before its own.

**No process left behind.** Killing children on drop covers errors, panics and Ctrl-C. The end of a pipe covers a host that is killed, except
for a child that is paused at the time, so children also ask for the parent-death signal. A test pauses a relay and kills the host.

**What went wrong.**
- Wiping a relay failed, as a relay has no data folder, and took its whole machine's host down. The first run with every action on every kind of
  server found it.
- That accident showed that `collect` wanted all seven nodes' parts where three will do, and that the record lacked proofs: the recorder asked a dead
  relay first every time, and nobody waited for it. It now stays with the relay that answered, and its host waits.
- The recorder at first fetched proofs during the last timed slots, adding to the load that was being measured.

**Figures.**
- Five hosts on five loopback addresses, 60 traders on connections of their own, 50 slots, and eleven faults (pause, partition, wipe, kill and
  withhold, on nodes, relays and validators): `check.py` and `audit` pass, with no slot refused and the slowest 1% at 737 ms. A node's links to a node, a relay and a
  validator that were each paused for three seconds stayed up.
- `prepare` for 40,000 traders and 600 slots, with every rule replaced in every slot (333 MB of CSV): 7.6 s and 500 MB.
- The smallest venue costs about 0.2 cores for each node and each validator at one slot a second, 2.5 in all. `demo` finished in 16 s on two
  cores at that rate, with nothing to spare, so with fewer than four cores it takes two-second slots.

## Which refusals the checker excuses
`check.py` excuses a refused slot only if enough servers were faulty at once, in the 30 slots before it or until its deadline:

| faulty | may be refused |
| --- | --- |
| at most two nodes, one validator and one relay | nothing |
| three or four nodes | two slots each time that a three-node crew takes over |
| anything worse | anything, so trading must resume within 30 slots |

`scripts/check_faults.py W R` also checks that each wait is bounded, no placed order is missed, no slot is refused ten slots after a fault, every node goes back to work, and evidence verifies.

`scripts/overload.py PROGRAM --dir D` takes half of the cores from a full-size replay for a minute. It reports deaths, each node's peak memory, refusals, and when the stock, the proofs and the nodes' health came back.

# A checkpoint stalled a seal

**Found by** the plan `dark`, at full size on separate machines.

**How it showed.** In slot 248, 487 of 500 orders were not served. Validators took 366 ms over the block of slot 246's seal, and relays 791 more, so the references came after the clients' freeze.

**The cause.** A checkpoint waited for a quiet moment, and a large venue has none. It was forced after 60 slots, which end with a seal. And it encoded and hashed each unproved slot's table and outcomes once for every record, attempt and job that held them.

## The fix
- **When.** A checkpoint that has had no quiet moment by 38 slots takes the first block without bulletins after a verdict. From 60 it takes any without a seal, and from 90 any at all, in case each block has one.
- **What.** The state is encoded with blanks for tables and outcomes. A checkpoint holds each of those once, shared with the ledger, and its hash has only their roots.

`cargo run -p qm-ledger --example apply`, at 40,000 traders. Times are of three runs each in turn, in the `edit` profile on a busy machine, so go by the bytes.

| | hashed, MB | sent, MB | its block, ms |
| --- | ---: | ---: | --- |
| healthy, before | 18.3 | 18.3 | 128, 62, 28 |
| healthy, after | 2.0 | 8.6 | 13, 5, 13 |
| 20 results unproved, before | 102.7 | 102.7 | 710, 339, 165 |
| 20 results unproved, after | 6.4 | 36.9 | 21, 21, 21 |

Most of what is left is each attempt's seating, by reading.

**Why it is safe.** When a checkpoint is taken depends only on the state, and no rule reads it but the shedding of failed jobs. The hash binds the order of the bodies, and each one's kind, root, and layout or length.
The length is needed, as outcomes are padded with zeros under their root. The ledger has checked a result's outcomes against the root that it uses, and whoever restores a checkpoint works each root out again.

**Tests.** `checkpoints::` in the ledger's tests.

**What it costs.** A large venue takes a checkpoint every 38 slots, and not 60. Each is under half as long. Whoever restores one builds its tables' trees at once.

# Each request by a random door

Each door once worked an order's state out for itself, and they differed. `crates/cli/tests/test_doors.py` holds them all against an audit.

## Wrong guesses
- The first draft took one maker's fills for the ledger's, but the trial venue has another maker. It now uses the auditor.
- The second needed six fills from its races, and had fewer when 90 of 110 slots were refused. Each door now ends with an order that is sent until one fills, and is then asked about every order. An order that a busy daemon refuses is followed by another.

## Runs
All had seed 1 and four cores. The seed fixes the requests, and not the races. It has found no bug yet.

| | slots refused | time, with the venue's start | result |
| --- | --- | --- | --- |
| the second draft, waiting for each fill, on c977bba9 | 19 of 129 | 189 s | passed |
| alone on its cores | 0 of 67 | 99 s | passed |
| beside another venue, on a machine with a load of 750 | 71 of 150 | 224 s | passed |
| with a planted bug, and a wait of 90 s for 240 | | 224 s | failed, as it should |

The planted bug named a fill's ExecID after its order, and not its slot. After the restores the drop copy had booked eight fills twice.

## What the test does
`crates/cli/tests/test_doors.py` sends seeded orders, cancels and replacements by HTTP, the stream, the command line, Python, FIX and the page, and twice gives the daemon a backup. A model client of each door, and a drop copy, keep books.
Those, and each "filled" or "unfilled" that a door has said, must agree with an audit by the viewing key. It runs among the venues, as the pages' tests do. `QUILLMARK_SEED` draws other requests.

# Draft: each request by a random door

[every-door.patch](every-door.patch) adds a venue test. It sends seeded orders, cancels and replacements by HTTP, the stream, the command line, Python, FIX and the page, and restores the daemon twice.
It questions the doors during each restore. A model client of each door, and a drop copy, keep books, which must equal what an auditor reads with the viewing key.

**It has never passed,** so it is not in CI. Both runs were on saturated cores.
1. The first took one maker's fills for the ledger's, and lacked a fill that the drop copy had. The trial venue has another maker, so it now uses the auditor.
2. In the second, 90 of 110 slots were refused. All books agreed with the auditor, but there were fewer than six fills, so it stopped before it checked what the doors had said. A FIX client's thread also died on an empty `fix-address`.

It now waits for each marketable order, and reads that file again. Neither change has been run.

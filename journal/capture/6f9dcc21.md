2000 slots of 1000 ms. A test fires at p < 3.5e-6, which is 0.01 / 2850.

| daemon | fills | of blocks | cancels | first byte after an order (10%, 50%, 90%) | after cover | would have seen |
| --- | --- | --- | --- | --- | --- | --- |
| trader over HTTP, 0 ms | 1001 | 325 | 465 | 258, 398, 1601 µs | 261, 398, 1376 µs | 30 µs |
| trader over FIX, 0 ms | 1000 | - | 504 | 254, 396, 1535 µs | 258, 408, 1478 µs | 42 µs |
| maker over HTTP, 0 ms | 1624 | - | - | 252, 377, 1572 µs | 252, 378, 1619 µs | 25 µs |
| trader over HTTP, 10 ms | 1007 | 326 | 446 | 253, 375, 1601 µs | 256, 373, 1597 µs | 30 µs |
| trader over FIX, 10 ms | 1000 | - | 476 | 249, 360, 1590 µs | 246, 362, 1681 µs | 24 µs |
| maker over HTTP, 10 ms | 1629 | - | - | 245, 402, 1635 µs | 253, 397, 1669 µs | 34 µs |
| trader over HTTP, 60 ms | 1005 | 332 | 435 | 248, 359, 1624 µs | 251, 363, 1558 µs | 27 µs |
| trader over FIX, 60 ms | 1008 | - | 456 | 248, 394, 1764 µs | 253, 388, 1543 µs | 34 µs |
| maker over HTTP, 60 ms | 1682 | - | - | 253, 387, 1835 µs | 259, 396, 2010 µs | 31 µs |

| stream | tests | fired | least p | from |
| --- | --- | --- | --- | --- |
| trader over HTTP, 0 ms: sent | 80 | 0 | 2.7e-4 | largest read, lag 3, Mann-Whitney |
| trader over HTTP, 0 ms: received | 80 | 0 | 2.1e-4 | first, lag 0, Mann-Whitney |
| trader over HTTP, 0 ms: probed | 50 | 0 | 6.3e-2 | greeting after a hang-up, lag 0, Mann-Whitney |
| trader over FIX, 0 ms: sent | 80 | 0 | 2.0e-2 | largest read, lag 0, Mann-Whitney |
| trader over FIX, 0 ms: received | 80 | 0 | 1.7e-3 | last, lag 0, Kolmogorov-Smirnov |
| trader over FIX, 0 ms: probed | 50 | 0 | 7.5e-2 | greeting after a hang-up, lag 0, Mann-Whitney |
| maker over HTTP, 0 ms: sent | 80 | 0 | 2.9e-3 | largest read, lag 3, Mann-Whitney |
| maker over HTTP, 0 ms: received | 80 | 0 | 4.2e-3 | first, lag 3, Mann-Whitney |
| maker over HTTP, 0 ms: probed | 50 | 0 | 1.3e-2 | greeting after a hang-up, lag 0, Mann-Whitney |
| trader over HTTP, 10 ms: sent | 80 | 0 | 1.7e-2 | largest read, lag -1, Kolmogorov-Smirnov |
| trader over HTTP, 10 ms: received | 80 | 0 | 3.6e-4 | first, lag 0, Mann-Whitney |
| trader over HTTP, 10 ms: probed | 50 | 0 | 6.9e-2 | lateness, lag -1, Kolmogorov-Smirnov |
| trader over FIX, 10 ms: sent | 80 | 0 | 3.3e-2 | largest read, lag 0, Mann-Whitney |
| trader over FIX, 10 ms: received | 80 | 0 | 1.0e-3 | last, lag 0, Kolmogorov-Smirnov |
| trader over FIX, 10 ms: probed | 50 | 0 | 3.0e-2 | greeting after a hang-up, lag 0, Mann-Whitney |
| maker over HTTP, 10 ms: sent | 80 | 0 | 9.3e-3 | largest read, lag 3, Mann-Whitney |
| maker over HTTP, 10 ms: received | 80 | 0 | 2.4e-3 | first, lag 0, Mann-Whitney |
| maker over HTTP, 10 ms: probed | 50 | 0 | 8.4e-2 | greeting after a hang-up, lag 0, Mann-Whitney |
| trader over HTTP, 60 ms: sent | 80 | 0 | 2.7e-2 | median, lag -1, Mann-Whitney |
| trader over HTTP, 60 ms: received | 80 | 0 | 1.5e-3 | first, lag 0, Mann-Whitney |
| trader over HTTP, 60 ms: probed | 50 | 0 | 5.8e-2 | greeting after a hang-up, lag 0, Mann-Whitney |
| trader over FIX, 60 ms: sent | 80 | 0 | 1.9e-2 | median, lag -1, Mann-Whitney |
| trader over FIX, 60 ms: received | 80 | 0 | 5.1e-4 | first, lag 0, Kolmogorov-Smirnov |
| trader over FIX, 60 ms: probed | 50 | 0 | 8.0e-2 | greeting after a hang-up, lag 0, Mann-Whitney |
| maker over HTTP, 60 ms: sent | 80 | 0 | 9.2e-3 | largest read, lag 3, Mann-Whitney |
| maker over HTTP, 60 ms: received | 80 | 0 | 2.4e-3 | first, lag 0, Mann-Whitney |
| maker over HTTP, 60 ms: probed | 50 | 0 | 9.2e-2 | greeting after a hang-up, lag 0, Mann-Whitney |
| relay, its callers: sent | 80 | 0 | 2.0e-3 | longest gap, lag 0, Kolmogorov-Smirnov |
| relay, its callers: received | 80 | 0 | 2.2e-3 | largest read, lag 3, Mann-Whitney |
| relay, calls to nodes: sent | 80 | 0 | 5.8e-2 | first, lag 3, Mann-Whitney |
| relay, calls to nodes: received | 80 | 0 | 3.0e-2 | first, lag 1, Mann-Whitney |
| relay, calls to validators: sent | 80 | 0 | 1.2e-2 | bytes, lag -1, Mann-Whitney |
| relay, calls to validators: received | 80 | 0 | 8.7e-2 | first, within a step of the lead, lag -1, Kolmogorov-Smirnov |
| node, its callers: sent | 80 | 0 | 1.7e-2 | bytes, lag 0, Kolmogorov-Smirnov |
| node, its callers: received | 80 | 0 | 6.2e-3 | reads, lag 1, Kolmogorov-Smirnov |
| node, calls to nodes: sent | 80 | 0 | 1.1e-2 | median, lag -1, Kolmogorov-Smirnov |
| node, calls to nodes: received | 80 | 0 | 2.6e-2 | last, lag -1, Mann-Whitney |
| node, calls to validators: sent | 80 | 0 | 6.7e-3 | longest gap, lag 2, Mann-Whitney |
| node, calls to validators: received | 80 | 0 | 1.9e-2 | last, lag 2, Mann-Whitney |
| planted: cover is 100 µs faster: sent | 80 | 2 | 3.1e-54 | first, within a step of the lead, lag 0, Kolmogorov-Smirnov |
| planted: one extra byte: sent | 80 | 4 | 5.2e-72 | largest read, lag 0, Kolmogorov-Smirnov |

2000 slots of 1000 ms. A test fires at p < 3.5e-6, which is 0.01 / 2850.

| daemon | fills | of blocks | cancels | first byte after an order (10%, 50%, 90%) | after cover | would have seen |
| --- | --- | --- | --- | --- | --- | --- |
| trader over HTTP, 0 ms | 1000 | 333 | 439 | 322, 506, 1829 µs | 323, 482, 1837 µs | 36 µs |
| trader over FIX, 0 ms | 1000 | - | 488 | 314, 518, 2301 µs | 319, 501, 1917 µs | 39 µs |
| maker over HTTP, 0 ms | 1628 | - | - | 318, 485, 1835 µs | 317, 486, 2156 µs | 38 µs |
| trader over HTTP, 10 ms | 1000 | 374 | 416 | 313, 465, 1782 µs | 316, 463, 1801 µs | 33 µs |
| trader over FIX, 10 ms | 1000 | - | 483 | 312, 478, 1703 µs | 310, 471, 1660 µs | 40 µs |
| maker over HTTP, 10 ms | 1654 | - | - | 328, 484, 1785 µs | 325, 498, 2057 µs | 35 µs |
| trader over HTTP, 60 ms | 1000 | 312 | 444 | 308, 468, 1729 µs | 303, 461, 1698 µs | 34 µs |
| trader over FIX, 60 ms | 1000 | - | 490 | 306, 486, 1917 µs | 311, 526, 2287 µs | 52 µs |
| maker over HTTP, 60 ms | 1662 | - | - | 323, 571, 2245 µs | 315, 541, 2078 µs | 38 µs |

| stream | tests | fired | least p | from |
| --- | --- | --- | --- | --- |
| trader over HTTP, 0 ms: sent | 80 | 0 | 7.4e-3 | last, lag 2, Mann-Whitney |
| trader over HTTP, 0 ms: received | 80 | 0 | 2.8e-2 | first, within a step of the lead, lag -1, Mann-Whitney |
| trader over HTTP, 0 ms: probed | 50 | 0 | 8.2e-2 | call after a hang-up, lag 1, Mann-Whitney |
| trader over FIX, 0 ms: sent | 80 | 0 | 1.7e-3 | last, lag -1, Kolmogorov-Smirnov |
| trader over FIX, 0 ms: received | 80 | 0 | 4.3e-2 | reads, lag 2, Kolmogorov-Smirnov |
| trader over FIX, 0 ms: probed | 50 | 0 | 1.3e-2 | lateness, lag 2, Mann-Whitney |
| maker over HTTP, 0 ms: sent | 80 | 0 | 1.4e-2 | median, lag -1, Mann-Whitney |
| maker over HTTP, 0 ms: received | 80 | 0 | 7.6e-3 | median, lag 1, Mann-Whitney |
| maker over HTTP, 0 ms: probed | 50 | 0 | 1.7e-2 | call after a hang-up, lag 1, Mann-Whitney |
| trader over HTTP, 10 ms: sent | 80 | 0 | 6.7e-3 | last, lag 2, Mann-Whitney |
| trader over HTTP, 10 ms: received | 80 | 0 | 2.9e-2 | last, lag 0, Kolmogorov-Smirnov |
| trader over HTTP, 10 ms: probed | 50 | 0 | 4.3e-2 | lateness, lag 2, Mann-Whitney |
| trader over FIX, 10 ms: sent | 80 | 0 | 4.2e-3 | last, lag -1, Mann-Whitney |
| trader over FIX, 10 ms: received | 80 | 0 | 2.6e-2 | first, within a step of the lead, lag 1, Mann-Whitney |
| trader over FIX, 10 ms: probed | 50 | 0 | 1.4e-2 | lateness after an ambush, lag 3, Mann-Whitney |
| maker over HTTP, 10 ms: sent | 80 | 0 | 3.0e-2 | last, lag 2, Mann-Whitney |
| maker over HTTP, 10 ms: received | 80 | 0 | 3.3e-4 | median, lag 1, Mann-Whitney |
| maker over HTTP, 10 ms: probed | 50 | 0 | 7.1e-3 | call after a hang-up, lag 1, Kolmogorov-Smirnov |
| trader over HTTP, 60 ms: sent | 80 | 0 | 3.9e-3 | first, within a step of the lead, lag 1, Kolmogorov-Smirnov |
| trader over HTTP, 60 ms: received | 80 | 0 | 2.2e-2 | last, lag 0, Mann-Whitney |
| trader over HTTP, 60 ms: probed | 50 | 0 | 2.2e-2 | lateness, lag 1, Kolmogorov-Smirnov |
| trader over FIX, 60 ms: sent | 80 | 0 | 1.0e-2 | first, within a step of the lead, lag 2, Mann-Whitney |
| trader over FIX, 60 ms: received | 80 | 0 | 8.0e-3 | largest read, lag 1, Mann-Whitney |
| trader over FIX, 60 ms: probed | 50 | 0 | 2.2e-2 | lateness, lag 1, Kolmogorov-Smirnov |
| maker over HTTP, 60 ms: sent | 80 | 0 | 6.0e-3 | largest read, lag 0, Mann-Whitney |
| maker over HTTP, 60 ms: received | 80 | 0 | 1.3e-2 | bytes, lag 3, Mann-Whitney |
| maker over HTTP, 60 ms: probed | 50 | 0 | 1.1e-2 | lateness, lag 1, Kolmogorov-Smirnov |
| relay, its callers: sent | 80 | 0 | 5.8e-3 | reads, lag 2, Mann-Whitney |
| relay, its callers: received | 80 | 0 | 2.0e-3 | longest gap, lag 1, Mann-Whitney |
| relay, calls to nodes: sent | 80 | 0 | 9.5e-2 | first, within a step of the lead, lag 2, Mann-Whitney |
| relay, calls to nodes: received | 80 | 0 | 3.5e-2 | reads, lag 1, Mann-Whitney |
| relay, calls to validators: sent | 80 | 0 | 1.3e-1 | largest read, lag 3, Mann-Whitney |
| relay, calls to validators: received | 80 | 0 | 4.8e-2 | first, lag -1, Kolmogorov-Smirnov |
| node, its callers: sent | 80 | 0 | 1.5e-2 | bytes, lag 2, Mann-Whitney |
| node, its callers: received | 80 | 0 | 1.5e-2 | first, lag 0, Kolmogorov-Smirnov |
| node, calls to nodes: sent | 80 | 0 | 5.3e-3 | last, lag 3, Kolmogorov-Smirnov |
| node, calls to nodes: received | 80 | 0 | 5.3e-3 | first, lag -1, Kolmogorov-Smirnov |
| node, calls to validators: sent | 80 | 0 | 3.0e-2 | bytes, lag -1, Mann-Whitney |
| node, calls to validators: received | 80 | 0 | 3.3e-2 | largest read, lag 3, Kolmogorov-Smirnov |
| planted: cover is 100 µs faster: sent | 80 | 3 | 9.8e-46 | first, within a step of the lead, lag 0, Kolmogorov-Smirnov |
| planted: one extra byte: sent | 80 | 4 | 4.9e-77 | largest read, lag 0, Kolmogorov-Smirnov |

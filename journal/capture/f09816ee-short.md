600 slots of 1000 ms. A test fires at p < 3.5e-6, which is 0.01 / 2850.

| daemon | fills | of blocks | cancels | first byte after an order (10%, 50%, 90%) | after cover | would have seen |
| --- | --- | --- | --- | --- | --- | --- |
| trader over HTTP, 0 ms | 300 | 90 | 127 | 318, 602, 2238 µs | 316, 598, 2072 µs | 115 µs |
| trader over FIX, 0 ms | 300 | - | 155 | 316, 604, 2123 µs | 331, 609, 2172 µs | 123 µs |
| maker over HTTP, 0 ms | 489 | - | - | 311, 585, 2409 µs | 324, 609, 2046 µs | 126 µs |
| trader over HTTP, 10 ms | 300 | 92 | 143 | 319, 551, 2217 µs | 328, 557, 2107 µs | 81 µs |
| trader over FIX, 10 ms | 300 | - | 137 | 331, 517, 2086 µs | 318, 505, 2103 µs | 68 µs |
| maker over HTTP, 10 ms | 489 | - | - | 326, 713, 2971 µs | 350, 701, 2385 µs | 153 µs |
| trader over HTTP, 60 ms | 300 | 107 | 131 | 308, 509, 2107 µs | 307, 535, 2289 µs | 76 µs |
| trader over FIX, 60 ms | 300 | - | 143 | 330, 655, 2662 µs | 324, 572, 2046 µs | 88 µs |
| maker over HTTP, 60 ms | 514 | - | - | 313, 705, 2980 µs | 329, 706, 2916 µs | 135 µs |

| stream | tests | fired | least p | from |
| --- | --- | --- | --- | --- |
| trader over HTTP, 0 ms: sent | 80 | 0 | 1.1e-1 | median, lag -1, Mann-Whitney |
| trader over HTTP, 0 ms: received | 80 | 0 | 7.3e-2 | bytes, lag 3, Mann-Whitney |
| trader over HTTP, 0 ms: probed | 50 | 0 | 1.9e-2 | call after a hang-up, lag 0, Mann-Whitney |
| trader over FIX, 0 ms: sent | 80 | 0 | 9.8e-2 | median, lag -1, Mann-Whitney |
| trader over FIX, 0 ms: received | 80 | 0 | 1.2e-1 | bytes, lag 1, Mann-Whitney |
| trader over FIX, 0 ms: probed | 50 | 0 | 3.7e-2 | greeting after a hang-up, lag 1, Kolmogorov-Smirnov |
| maker over HTTP, 0 ms: sent | 80 | 0 | 1.2e-1 | median, lag -1, Mann-Whitney |
| maker over HTTP, 0 ms: received | 80 | 0 | 2.7e-3 | first, within a step of the lead, lag 0, Mann-Whitney |
| maker over HTTP, 0 ms: probed | 50 | 0 | 4.3e-2 | call after a hang-up, lag -1, Kolmogorov-Smirnov |
| trader over HTTP, 10 ms: sent | 80 | 0 | 8.2e-2 | bytes, lag 3, Mann-Whitney |
| trader over HTTP, 10 ms: received | 80 | 0 | 7.7e-2 | median, lag 1, Mann-Whitney |
| trader over HTTP, 10 ms: probed | 50 | 0 | 2.3e-2 | greeting after a hang-up, lag 1, Mann-Whitney |
| trader over FIX, 10 ms: sent | 80 | 0 | 8.6e-2 | median, lag -1, Mann-Whitney |
| trader over FIX, 10 ms: received | 80 | 0 | 1.2e-1 | first, within a step of the lead, lag 2, Kolmogorov-Smirnov |
| trader over FIX, 10 ms: probed | 50 | 0 | 1.5e-2 | call after a hang-up, lag 0, Mann-Whitney |
| maker over HTTP, 10 ms: sent | 80 | 0 | 1.0e-1 | median, lag -1, Kolmogorov-Smirnov |
| maker over HTTP, 10 ms: received | 80 | 0 | 2.5e-2 | reads, lag 3, Mann-Whitney |
| maker over HTTP, 10 ms: probed | 50 | 0 | 3.7e-2 | greeting after a hang-up, lag 1, Kolmogorov-Smirnov |
| trader over HTTP, 60 ms: sent | 80 | 0 | 6.4e-2 | median, lag -1, Mann-Whitney |
| trader over HTTP, 60 ms: received | 80 | 0 | 9.9e-2 | longest gap, lag 1, Mann-Whitney |
| trader over HTTP, 60 ms: probed | 50 | 0 | 2.5e-2 | call after a hang-up, lag -1, Kolmogorov-Smirnov |
| trader over FIX, 60 ms: sent | 80 | 0 | 1.3e-2 | first, within a step of the lead, lag 1, Kolmogorov-Smirnov |
| trader over FIX, 60 ms: received | 80 | 0 | 5.2e-2 | bytes, lag 1, Mann-Whitney |
| trader over FIX, 60 ms: probed | 50 | 0 | 6.0e-3 | lateness, lag 1, Mann-Whitney |
| maker over HTTP, 60 ms: sent | 80 | 0 | 1.2e-1 | median, lag -1, Kolmogorov-Smirnov |
| maker over HTTP, 60 ms: received | 80 | 0 | 3.7e-2 | reads, lag 3, Mann-Whitney |
| maker over HTTP, 60 ms: probed | 50 | 0 | 5.6e-2 | greeting after a hang-up, lag 1, Mann-Whitney |
| relay, its callers: sent | 80 | 0 | 1.0e-1 | first, within a step of the lead, lag 1, Kolmogorov-Smirnov |
| relay, its callers: received | 80 | 0 | 1.3e-2 | reads, lag 2, Mann-Whitney |
| relay, calls to nodes: sent | 80 | 0 | 2.1e-2 | median, lag -1, Kolmogorov-Smirnov |
| relay, calls to nodes: received | 80 | 0 | 2.4e-2 | first, within a step of the lead, lag 2, Mann-Whitney |
| relay, calls to validators: sent | 80 | 0 | 3.2e-3 | longest gap, lag -1, Kolmogorov-Smirnov |
| relay, calls to validators: received | 80 | 0 | 1.5e-2 | reads, lag -1, Mann-Whitney |
| node, its callers: sent | 80 | 0 | 3.9e-2 | largest read, lag 3, Mann-Whitney |
| node, its callers: received | 80 | 0 | 5.3e-2 | first, within a step of the lead, lag 0, Kolmogorov-Smirnov |
| node, calls to nodes: sent | 80 | 0 | 3.5e-2 | first, lag -1, Mann-Whitney |
| node, calls to nodes: received | 80 | 0 | 2.7e-2 | last, lag -1, Mann-Whitney |
| node, calls to validators: sent | 80 | 0 | 1.2e-1 | median, lag 3, Mann-Whitney |
| node, calls to validators: received | 80 | 0 | 5.0e-3 | last, lag 2, Mann-Whitney |
| planted: cover is 100 µs faster: sent | 80 | 1 | 8.7e-9 | first, within a step of the lead, lag 0, Kolmogorov-Smirnov |
| planted: one extra byte: sent | 80 | 4 | 2.2e-48 | largest read, lag 0, Kolmogorov-Smirnov |

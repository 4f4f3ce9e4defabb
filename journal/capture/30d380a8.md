2000 slots of 1000 ms. A test fires at p < 3.5e-6, which is 0.01 / 2850.

| daemon | fills | of blocks | cancels | first byte after an order (10%, 50%, 90%) | after cover | would have seen |
| --- | --- | --- | --- | --- | --- | --- |
| trader over HTTP, 0 ms | 987 | 340 | 440 | 285, 589, 3043 µs | 301, 700, 3067 µs | 75 µs |
| trader over FIX, 0 ms | 983 | - | 481 | 283, 623, 3156 µs | 286, 709, 3116 µs | 70 µs |
| maker over HTTP, 0 ms | 1621 | - | - | 282, 678, 3364 µs | 282, 686, 3186 µs | 74 µs |
| trader over HTTP, 10 ms | 980 | 323 | 429 | 283, 616, 3076 µs | 281, 617, 3253 µs | 60 µs |
| trader over FIX, 10 ms | 981 | - | 481 | 281, 575, 2984 µs | 277, 603, 2975 µs | 50 µs |
| maker over HTTP, 10 ms | 1655 | - | - | 289, 700, 3268 µs | 288, 730, 3310 µs | 77 µs |
| trader over HTTP, 60 ms | 978 | 342 | 416 | 279, 557, 2950 µs | 281, 645, 3122 µs | 67 µs |
| trader over FIX, 60 ms | 969 | - | 471 | 284, 728, 3270 µs | 286, 727, 3372 µs | 66 µs |
| maker over HTTP, 60 ms | 1686 | - | - | 298, 687, 3065 µs | 293, 713, 3261 µs | 65 µs |

| stream | tests | fired | least p | from |
| --- | --- | --- | --- | --- |
| trader over HTTP, 0 ms: sent | 80 | 0 | 2.7e-2 | first, within a step of the lead, lag 0, Mann-Whitney |
| trader over HTTP, 0 ms: received | 80 | 0 | 1.2e-2 | largest read, lag -1, Mann-Whitney |
| trader over HTTP, 0 ms: probed | 50 | 0 | 1.2e-2 | answer to a request, lag -1, Kolmogorov-Smirnov |
| trader over FIX, 0 ms: sent | 80 | 0 | 5.5e-2 | first, within a step of the lead, lag 1, Kolmogorov-Smirnov |
| trader over FIX, 0 ms: received | 80 | 0 | 3.9e-3 | first, within a step of the lead, lag 1, Kolmogorov-Smirnov |
| trader over FIX, 0 ms: probed | 50 | 0 | 2.0e-2 | answer to a request, lag -1, Kolmogorov-Smirnov |
| maker over HTTP, 0 ms: sent | 80 | 0 | 1.8e-1 | first, within a step of the lead, lag -1, Kolmogorov-Smirnov |
| maker over HTTP, 0 ms: received | 80 | 0 | 4.6e-3 | largest read, lag -1, Mann-Whitney |
| maker over HTTP, 0 ms: probed | 50 | 0 | 2.4e-2 | answer to a request, lag -1, Kolmogorov-Smirnov |
| trader over HTTP, 10 ms: sent | 80 | 0 | 1.1e-1 | longest gap, lag 2, Kolmogorov-Smirnov |
| trader over HTTP, 10 ms: received | 80 | 0 | 7.3e-4 | bytes, lag 0, Kolmogorov-Smirnov |
| trader over HTTP, 10 ms: probed | 50 | 0 | 2.6e-2 | call after a hang-up, lag 1, Mann-Whitney |
| trader over FIX, 10 ms: sent | 80 | 0 | 9.1e-2 | largest read, lag 1, Mann-Whitney |
| trader over FIX, 10 ms: received | 80 | 0 | 1.6e-2 | largest read, lag -1, Mann-Whitney |
| trader over FIX, 10 ms: probed | 50 | 0 | 4.6e-3 | answer to a request, lag -1, Kolmogorov-Smirnov |
| maker over HTTP, 10 ms: sent | 80 | 0 | 6.9e-2 | first, within a step of the lead, lag -1, Kolmogorov-Smirnov |
| maker over HTTP, 10 ms: received | 80 | 0 | 2.5e-2 | reads, lag 0, Mann-Whitney |
| maker over HTTP, 10 ms: probed | 50 | 0 | 1.2e-2 | answer to a request, lag -1, Kolmogorov-Smirnov |
| trader over HTTP, 60 ms: sent | 80 | 0 | 2.9e-2 | first, within a step of the lead, lag 0, Kolmogorov-Smirnov |
| trader over HTTP, 60 ms: received | 80 | 0 | 1.2e-3 | bytes, lag 0, Kolmogorov-Smirnov |
| trader over HTTP, 60 ms: probed | 50 | 0 | 7.5e-3 | call after a hang-up, lag 1, Kolmogorov-Smirnov |
| trader over FIX, 60 ms: sent | 80 | 0 | 2.1e-1 | median, lag 1, Mann-Whitney |
| trader over FIX, 60 ms: received | 80 | 0 | 1.7e-3 | bytes, lag 0, Kolmogorov-Smirnov |
| trader over FIX, 60 ms: probed | 50 | 0 | 1.3e-2 | answer to a request, lag -1, Kolmogorov-Smirnov |
| maker over HTTP, 60 ms: sent | 80 | 0 | 4.8e-2 | first, within a step of the lead, lag -1, Kolmogorov-Smirnov |
| maker over HTTP, 60 ms: received | 80 | 0 | 1.4e-2 | reads, lag 0, Mann-Whitney |
| maker over HTTP, 60 ms: probed | 50 | 0 | 2.3e-3 | call after a hang-up, lag 1, Kolmogorov-Smirnov |
| relay, its callers: sent | 80 | 0 | 3.7e-3 | median, lag 2, Mann-Whitney |
| relay, its callers: received | 80 | 0 | 2.0e-2 | first, lag 2, Mann-Whitney |
| relay, calls to nodes: sent | 80 | 0 | 1.1e-2 | last, lag 0, Kolmogorov-Smirnov |
| relay, calls to nodes: received | 80 | 0 | 6.1e-3 | bytes, lag 3, Mann-Whitney |
| relay, calls to validators: sent | 80 | 0 | 7.9e-2 | median, lag 3, Mann-Whitney |
| relay, calls to validators: received | 80 | 0 | 6.2e-3 | median, lag -1, Kolmogorov-Smirnov |
| node, its callers: sent | 80 | 0 | 5.2e-3 | largest read, lag -1, Mann-Whitney |
| node, its callers: received | 80 | 0 | 9.6e-6 | largest read, lag 3, Mann-Whitney |
| node, calls to nodes: sent | 80 | 0 | 2.5e-3 | largest read, lag 3, Mann-Whitney |
| node, calls to nodes: received | 80 | 0 | 3.8e-2 | first, lag 0, Kolmogorov-Smirnov |
| node, calls to validators: sent | 80 | 0 | 2.4e-2 | longest gap, lag 2, Mann-Whitney |
| node, calls to validators: received | 80 | 0 | 2.6e-2 | first, lag 2, Kolmogorov-Smirnov |
| planted: cover is 100 µs faster: sent | 80 | 2 | 6.1e-17 | first, within a step of the lead, lag 0, Kolmogorov-Smirnov |
| planted: one extra byte: sent | 80 | 3 | 6.9e-29 | largest read, lag 0, Kolmogorov-Smirnov |

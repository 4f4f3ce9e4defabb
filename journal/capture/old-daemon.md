2000 slots of 1000 ms. A test fires at p < 7.8e-6, which is 0.01 / 1290.

| daemon | fills | first byte after an order (10%, 50%, 90%) | after cover | would have seen |
| --- | --- | --- | --- | --- |
| trader over HTTP, 0 ms | 1000 | -, -, - µs | -, -, - µs | nothing |
| trader over FIX, 0 ms | 1000 | -, -, - µs | -, -, - µs | nothing |
| maker over HTTP, 0 ms | 1607 | -, -, - µs | -, -, - µs | nothing |
| trader over HTTP, 10 ms | 1000 | -, -, - µs | -, -, - µs | nothing |
| trader over FIX, 10 ms | 1000 | -, -, - µs | -, -, - µs | nothing |
| maker over HTTP, 10 ms | 1615 | -, -, - µs | -, -, - µs | nothing |
| trader over HTTP, 60 ms | 985 | -, -, - µs | -, -, - µs | nothing |
| trader over FIX, 60 ms | 889 | -, -, - µs | -, -, - µs | nothing |
| maker over HTTP, 60 ms | 1560 | -, -, - µs | -, -, - µs | nothing |

| stream | tests | fired | least p | from |
| --- | --- | --- | --- | --- |
| trader over HTTP, 0 ms: probed | 50 | 0 | 1.7e-1 | lateness after an ambush, lag 3, Mann-Whitney |
| trader over FIX, 0 ms: probed | 50 | 0 | 1.2e-1 | call after a hang-up, lag -1, Kolmogorov-Smirnov |
| maker over HTTP, 0 ms: probed | 50 | 0 | 2.4e-2 | lateness after an ambush, lag 3, Mann-Whitney |
| trader over HTTP, 10 ms: probed | 50 | 2 | 4.3e-51 | answer to a request, lag 0, Mann-Whitney |
| trader over FIX, 10 ms: probed | 50 | 2 | 4.8e-53 | answer to a request, lag 0, Kolmogorov-Smirnov |
| maker over HTTP, 10 ms: probed | 50 | 0 | 6.6e-2 | answer to a request, lag 0, Mann-Whitney |
| trader over HTTP, 60 ms: probed | 50 | 7 | 2.2e-84 | answer to a request, lag 0, Kolmogorov-Smirnov |
| trader over FIX, 60 ms: probed | 50 | 11 | 1.2e-55 | answer to a request, lag 0, Kolmogorov-Smirnov |
| maker over HTTP, 60 ms: probed | 50 | 0 | 5.2e-3 | call after a hang-up, lag 2, Mann-Whitney |
| relay, its callers: sent | 70 | 1 | 6.1e-9 | reads, lag 1, Kolmogorov-Smirnov |
| relay, its callers: received | 70 | 1 | 2.9e-11 | last, lag 0, Kolmogorov-Smirnov |
| relay, calls to nodes: sent | 70 | 4 | 1.5e-29 | largest read, lag 0, Kolmogorov-Smirnov |
| relay, calls to nodes: received | 70 | 0 | 4.5e-2 | bytes, lag -1, Mann-Whitney |
| relay, calls to validators: sent | 70 | 0 | 5.5e-2 | reads, lag -1, Kolmogorov-Smirnov |
| relay, calls to validators: received | 70 | 0 | 1.5e-2 | longest gap, lag 1, Kolmogorov-Smirnov |
| node, its callers: sent | 70 | 0 | 2.9e-2 | median, lag 0, Kolmogorov-Smirnov |
| node, its callers: received | 70 | 0 | 5.2e-3 | bytes, lag 1, Mann-Whitney |
| node, calls to nodes: sent | 70 | 0 | 1.3e-3 | bytes, lag 3, Mann-Whitney |
| node, calls to nodes: received | 70 | 0 | 3.3e-2 | bytes, lag 2, Mann-Whitney |
| node, calls to validators: sent | 70 | 0 | 1.5e-2 | bytes, lag -1, Mann-Whitney |
| node, calls to validators: received | 70 | 0 | 1.7e-2 | last, lag 1, Mann-Whitney |
| planted: cover is 100 µs faster: sent | 70 | 6 | 5.2e-17 | first, lag 0, Mann-Whitney |
| planted: one extra byte: sent | 70 | 4 | 5.2e-266 | largest read, lag 0, Kolmogorov-Smirnov |

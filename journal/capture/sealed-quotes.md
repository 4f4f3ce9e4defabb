2000 slots of 1000 ms. A test fires at p < 3.9e-6, which is 0.01 / 2550.

| daemon | fills | first byte after an order (10%, 50%, 90%) | after cover | would have seen |
| --- | --- | --- | --- | --- |
| trader over HTTP, 0 ms | 1000 | 223, 270, 336 µs | 224, 274, 342 µs | 13 µs |
| trader over FIX, 0 ms | 1000 | 219, 278, 348 µs | 227, 277, 352 µs | 12 µs |
| maker over HTTP, 0 ms | 1623 | 221, 278, 355 µs | 221, 276, 352 µs | 10 µs |
| trader over HTTP, 10 ms | 1000 | 222, 277, 350 µs | 224, 279, 347 µs | 12 µs |
| trader over FIX, 10 ms | 1000 | 220, 271, 348 µs | 218, 272, 344 µs | 10 µs |
| maker over HTTP, 10 ms | 1639 | 224, 280, 362 µs | 224, 281, 359 µs | 12 µs |
| trader over HTTP, 60 ms | 1000 | 224, 275, 358 µs | 223, 276, 352 µs | 11 µs |
| trader over FIX, 60 ms | 1000 | 223, 278, 352 µs | 223, 277, 352 µs | 10 µs |
| maker over HTTP, 60 ms | 1665 | 221, 274, 345 µs | 218, 270, 347 µs | 8 µs |

| stream | tests | fired | least p | from |
| --- | --- | --- | --- | --- |
| trader over HTTP, 0 ms: sent | 70 | 0 | 4.7e-2 | reads, lag 2, Mann-Whitney |
| trader over HTTP, 0 ms: received | 70 | 0 | 1.8e-2 | first, lag 2, Mann-Whitney |
| trader over HTTP, 0 ms: probed | 50 | 0 | 3.8e-2 | lateness, lag 3, Kolmogorov-Smirnov |
| trader over FIX, 0 ms: sent | 70 | 0 | 5.6e-2 | largest read, lag 1, Mann-Whitney |
| trader over FIX, 0 ms: received | 70 | 0 | 2.0e-2 | median, lag 2, Kolmogorov-Smirnov |
| trader over FIX, 0 ms: probed | 50 | 0 | 3.3e-2 | call after a hang-up, lag -1, Kolmogorov-Smirnov |
| maker over HTTP, 0 ms: sent | 70 | 0 | 4.4e-2 | largest read, lag 1, Mann-Whitney |
| maker over HTTP, 0 ms: received | 70 | 0 | 4.9e-2 | reads, lag 2, Mann-Whitney |
| maker over HTTP, 0 ms: probed | 50 | 0 | 6.8e-2 | answer to a request, lag 3, Kolmogorov-Smirnov |
| trader over HTTP, 10 ms: sent | 70 | 0 | 8.9e-2 | longest gap, lag 2, Mann-Whitney |
| trader over HTTP, 10 ms: received | 70 | 0 | 3.4e-2 | last, lag 2, Mann-Whitney |
| trader over HTTP, 10 ms: probed | 50 | 0 | 5.5e-2 | answer to a request, lag 3, Kolmogorov-Smirnov |
| trader over FIX, 10 ms: sent | 70 | 0 | 1.1e-2 | last, lag -1, Kolmogorov-Smirnov |
| trader over FIX, 10 ms: received | 70 | 0 | 4.6e-2 | largest read, lag 2, Mann-Whitney |
| trader over FIX, 10 ms: probed | 50 | 0 | 5.2e-2 | call after a hang-up, lag 2, Kolmogorov-Smirnov |
| maker over HTTP, 10 ms: sent | 70 | 0 | 7.8e-3 | longest gap, lag 2, Mann-Whitney |
| maker over HTTP, 10 ms: received | 70 | 0 | 1.9e-2 | first, lag 2, Mann-Whitney |
| maker over HTTP, 10 ms: probed | 50 | 0 | 3.0e-2 | lateness after an ambush, lag -1, Mann-Whitney |
| trader over HTTP, 60 ms: sent | 70 | 0 | 3.2e-2 | largest read, lag 1, Mann-Whitney |
| trader over HTTP, 60 ms: received | 70 | 0 | 3.6e-2 | first, lag 2, Mann-Whitney |
| trader over HTTP, 60 ms: probed | 50 | 0 | 4.5e-2 | call after a hang-up, lag 2, Mann-Whitney |
| trader over FIX, 60 ms: sent | 70 | 0 | 4.4e-2 | longest gap, lag -1, Mann-Whitney |
| trader over FIX, 60 ms: received | 70 | 0 | 3.3e-2 | median, lag 2, Kolmogorov-Smirnov |
| trader over FIX, 60 ms: probed | 50 | 0 | 8.9e-3 | call after a hang-up, lag 2, Mann-Whitney |
| maker over HTTP, 60 ms: sent | 70 | 0 | 2.7e-2 | last, lag -1, Mann-Whitney |
| maker over HTTP, 60 ms: received | 70 | 0 | 4.1e-2 | longest gap, lag 1, Mann-Whitney |
| maker over HTTP, 60 ms: probed | 50 | 0 | 7.3e-4 | lateness, lag 2, Kolmogorov-Smirnov |
| relay, its callers: sent | 70 | 0 | 1.6e-2 | first, lag 2, Mann-Whitney |
| relay, its callers: received | 70 | 0 | 9.7e-3 | first, lag 1, Mann-Whitney |
| relay, calls to nodes: sent | 70 | 0 | 1.7e-3 | last, lag 1, Kolmogorov-Smirnov |
| relay, calls to nodes: received | 70 | 0 | 1.7e-3 | median, lag 2, Kolmogorov-Smirnov |
| relay, calls to validators: sent | 70 | 0 | 2.4e-3 | median, lag 2, Kolmogorov-Smirnov |
| relay, calls to validators: received | 70 | 0 | 5.6e-3 | reads, lag 3, Mann-Whitney |
| node, its callers: sent | 70 | 0 | 2.8e-2 | median, lag 3, Mann-Whitney |
| node, its callers: received | 70 | 0 | 2.9e-2 | median, lag 3, Mann-Whitney |
| node, calls to nodes: sent | 70 | 0 | 5.3e-2 | reads, lag 2, Mann-Whitney |
| node, calls to nodes: received | 70 | 0 | 2.6e-2 | median, lag 3, Kolmogorov-Smirnov |
| node, calls to validators: sent | 70 | 0 | 2.6e-2 | median, lag 3, Mann-Whitney |
| node, calls to validators: received | 70 | 0 | 6.4e-3 | reads, lag 3, Mann-Whitney |
| planted: cover is 100 µs faster: sent | 70 | 6 | 3.0e-201 | first, lag 0, Kolmogorov-Smirnov |
| planted: one extra byte: sent | 70 | 4 | 0.0e0 | bytes, lag 0, Kolmogorov-Smirnov |

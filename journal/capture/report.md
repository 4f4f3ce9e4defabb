2000 slots of 1000 ms. A test fires at p < 3.9e-6, which is 0.01 / 2550.

| daemon | fills | first byte after an order (10%, 50%, 90%) | after cover | would have seen |
| --- | --- | --- | --- | --- |
| trader over HTTP, 0 ms | 1000 | 224, 270, 345 µs | 221, 270, 348 µs | 9 µs |
| trader over FIX, 0 ms | 1000 | 227, 273, 345 µs | 226, 270, 345 µs | 7 µs |
| maker over HTTP, 0 ms | 1638 | 230, 278, 353 µs | 230, 277, 357 µs | 9 µs |
| trader over HTTP, 10 ms | 1000 | 219, 270, 350 µs | 224, 270, 342 µs | 10 µs |
| trader over FIX, 10 ms | 1000 | 226, 274, 353 µs | 225, 275, 343 µs | 8 µs |
| maker over HTTP, 10 ms | 1618 | 219, 272, 351 µs | 218, 270, 350 µs | 9 µs |
| trader over HTTP, 60 ms | 1000 | 223, 272, 344 µs | 221, 272, 344 µs | 10 µs |
| trader over FIX, 60 ms | 1000 | 217, 265, 338 µs | 216, 265, 342 µs | 11 µs |
| maker over HTTP, 60 ms | 1680 | 221, 270, 345 µs | 219, 269, 342 µs | 8 µs |

| stream | tests | fired | least p | from |
| --- | --- | --- | --- | --- |
| trader over HTTP, 0 ms: sent | 70 | 0 | 1.0e-1 | first, lag 2, Mann-Whitney |
| trader over HTTP, 0 ms: received | 70 | 0 | 5.8e-2 | first, lag -1, Mann-Whitney |
| trader over HTTP, 0 ms: probed | 50 | 0 | 3.1e-2 | answer to a request, lag 2, Kolmogorov-Smirnov |
| trader over FIX, 0 ms: sent | 70 | 0 | 5.8e-2 | first, lag 1, Mann-Whitney |
| trader over FIX, 0 ms: received | 70 | 0 | 1.2e-1 | first, lag 1, Mann-Whitney |
| trader over FIX, 0 ms: probed | 50 | 0 | 3.1e-2 | answer to a request, lag 2, Kolmogorov-Smirnov |
| maker over HTTP, 0 ms: sent | 70 | 0 | 6.1e-2 | first, lag 1, Mann-Whitney |
| maker over HTTP, 0 ms: received | 70 | 0 | 6.9e-2 | median, lag -1, Kolmogorov-Smirnov |
| maker over HTTP, 0 ms: probed | 50 | 0 | 3.9e-2 | answer to a request, lag 2, Kolmogorov-Smirnov |
| trader over HTTP, 10 ms: sent | 70 | 0 | 8.7e-2 | first, lag 2, Kolmogorov-Smirnov |
| trader over HTTP, 10 ms: received | 70 | 0 | 9.8e-2 | first, lag 2, Mann-Whitney |
| trader over HTTP, 10 ms: probed | 50 | 0 | 2.9e-2 | call after a hang-up, lag 1, Mann-Whitney |
| trader over FIX, 10 ms: sent | 70 | 0 | 1.2e-1 | largest read, lag 0, Mann-Whitney |
| trader over FIX, 10 ms: received | 70 | 0 | 6.9e-2 | longest gap, lag -1, Kolmogorov-Smirnov |
| trader over FIX, 10 ms: probed | 50 | 0 | 9.7e-3 | lateness after an ambush, lag 1, Mann-Whitney |
| maker over HTTP, 10 ms: sent | 70 | 0 | 1.5e-1 | first, lag 1, Mann-Whitney |
| maker over HTTP, 10 ms: received | 70 | 0 | 1.5e-1 | first, lag 3, Kolmogorov-Smirnov |
| maker over HTTP, 10 ms: probed | 50 | 0 | 3.6e-2 | answer to a request, lag 2, Kolmogorov-Smirnov |
| trader over HTTP, 60 ms: sent | 70 | 0 | 2.6e-1 | longest gap, lag 0, Mann-Whitney |
| trader over HTTP, 60 ms: received | 70 | 0 | 1.7e-2 | largest read, lag 2, Mann-Whitney |
| trader over HTTP, 60 ms: probed | 50 | 0 | 2.9e-2 | answer to a request, lag 2, Kolmogorov-Smirnov |
| trader over FIX, 60 ms: sent | 70 | 0 | 2.4e-1 | first, lag 0, Kolmogorov-Smirnov |
| trader over FIX, 60 ms: received | 70 | 0 | 5.0e-2 | first, lag 1, Mann-Whitney |
| trader over FIX, 60 ms: probed | 50 | 0 | 3.6e-2 | answer to a request, lag 2, Kolmogorov-Smirnov |
| maker over HTTP, 60 ms: sent | 70 | 0 | 5.5e-2 | median, lag 0, Kolmogorov-Smirnov |
| maker over HTTP, 60 ms: received | 70 | 0 | 6.2e-2 | median, lag -1, Kolmogorov-Smirnov |
| maker over HTTP, 60 ms: probed | 50 | 0 | 3.6e-2 | answer to a request, lag 2, Kolmogorov-Smirnov |
| relay, its callers: sent | 70 | 0 | 6.0e-2 | first, lag 2, Mann-Whitney |
| relay, its callers: received | 70 | 0 | 1.5e-1 | first, lag 2, Mann-Whitney |
| relay, calls to nodes: sent | 70 | 0 | 4.9e-2 | last, lag 0, Mann-Whitney |
| relay, calls to nodes: received | 70 | 0 | 7.8e-3 | bytes, lag 0, Mann-Whitney |
| relay, calls to validators: sent | 70 | 0 | 9.7e-2 | median, lag 0, Kolmogorov-Smirnov |
| relay, calls to validators: received | 70 | 0 | 4.3e-2 | reads, lag 1, Mann-Whitney |
| node, its callers: sent | 70 | 0 | 4.4e-2 | reads, lag 1, Mann-Whitney |
| node, its callers: received | 70 | 0 | 1.5e-2 | last, lag -1, Mann-Whitney |
| node, calls to nodes: sent | 70 | 0 | 1.5e-1 | largest read, lag -1, Mann-Whitney |
| node, calls to nodes: received | 70 | 0 | 1.0e-1 | reads, lag 0, Mann-Whitney |
| node, calls to validators: sent | 70 | 0 | 5.8e-2 | bytes, lag -1, Mann-Whitney |
| node, calls to validators: received | 70 | 0 | 3.5e-2 | reads, lag 1, Mann-Whitney |
| planted: cover is 100 µs faster: sent | 70 | 6 | 5.8e-230 | first, lag 0, Kolmogorov-Smirnov |
| planted: one extra byte: sent | 70 | 4 | 3.5e-288 | largest read, lag 0, Kolmogorov-Smirnov |

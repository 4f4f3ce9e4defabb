# The Python client

## The problem
Each user had to write dated ids, the reading of `pass` and the reconnects again. Our own example did it badly: its id was undated, and it sent the pass to whoever had the port.

## One logic for blocking and async
The calls are written once, on aiohttp and pydantic. The blocking classes run them on a loop in a thread, and take their types from the async methods by `ParamSpec`. Passed over, and not built:
- *httpx and websockets.* Two libraries for one job, and each must be told to ignore proxies.
- *Generators that yield requests, with two drivers.* The stream would need both drivers too.
- *Generating it from `/openapi.json`.* That gives the models, and none of the ids, repeats or catching up. A test compares the models' fields with that document instead.

Each call has a connection of its own, so there is nothing to close, and no idle connection for the daemon to cut in the middle of an order. That costs a few milliseconds.

## No fill lost or doubled
The daemon's stream has no cursor, and one would not help: a restored backup gives out numbers and revisions again, and lists a lost order under a `found:` id. So the client opens the stream, reads the history back to a row that it knows,
and tells a fill by its slot. An order's `filled` comes twice, before and after its proof, so there is a separate `Execution` to book.

What it costs: memory for each order that a subscription has seen. It begins with one page of history, as a maker's whole history would take minutes. States that passed during a cut are not played again,
and a block that began and ended in a cut without one slice is not seen.

A refusal after a lost answer is `InDoubt`, and not `Refused`, as a backup that lacks the order can refuse it for a halt. So is `id_in_use`: a review saw that refusal for an order which had filled before a restore.

## Timings
`quillmark up` with one-second slots, on four cores of a busy machine. Milliseconds, as median (worst), of 5 orders, 3 blocks, or 9 of the others. Orders came at random moments of the slot, which explains the spread. All 52 orders and slices filled.

| | command | HTTP | WebSocket | FIX | Python |
| --- | --- | --- | --- | --- | --- |
| an order, to its fill | 690 (1,273) | 968 (1,175) | 990 (1,282) | 699 (1,111) | 822 (1,147) |
| a block of two slices | 2,029 (2,039) | 1,662 (1,898) | 1,607 (1,815) | | 2,118 (2,260) |
| cancel | 22 (225) | 7 (313) | 13 (229) | 7 (211) | 9 (150) |
| replace | 23 (306) | 6 (153) | 13 (190) | 7 (259) | 16 (46) |
| halt | 25 (164) | 14 (191) | 11 (87) | | 16 (267) |
| preview | 17 (82) | 2 (7) | | | 6 (20) |
| an export of 52 fills | 26 (93) | 6 (68) | | | 15 (177) |

For a long day, one real fill was copied 100,000 times in a daemon's records. `fills --csv` took 0.6, 0.8 and 1.1 s with the daemon stopped, and 2.6, 2.8 and 3.0 s with it running. The target is 5 s.
Python's `trades()` took 5.6, 5.8 and 6.6 s. Its parsing alone, on idle cores, took 1.70 s with a model for each row, 0.96 s by `validate_json`, and 0.65 s with dataclasses. With those the whole call takes 3.0, 3.0 and 3.7 s.

The examples of 5c40f285 ran unchanged against this daemon.

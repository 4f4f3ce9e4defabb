# Patiences in short slots

The ledger's allowances already kept their time, through `Terms::allowance` and `Terms::stretched`. Clients and relays counted bare slots, so in slots of 400 ms a relay had 3 s to restart before traders left it, and remembered two minutes.
They now use the same two functions. A type of their own for such counts was not worth it: most constants that count slots are sizes or samples, and should not stretch.

| | in slots of a second or less |
| --- | --- |
| a client waits for a silent relay, its archives, or a link to one | 60, 20 and 3 s |
| it asks the next archive, the same again, or all after a rest | 3, 60 and 30 s |
| a relay is down before another stands in | 8 to 40 s |
| a first relay's probation, a late one's longest rest, and the wait that ends that | 128, 64 and 2 s |
| how far behind its journal an embedder's records are hidden | 8 s. This one is for privacy |
| a call to the validators | 2 s, up to 16,000 clients in slots of 400 ms. Beyond that it shortens, as validators have room for only so many at once |
| a relay keeps slots; forgives messages that come in a bunch; listens to nodes that are ahead | 300, 16 and 8 s |
| it takes a link for clogged | two slots and 1 s |

**It costs** a relay 2.5 times the memory for its slots at 400 ms, and as many more to read again when it restarts. Neither was measured. At 10,000 traders both are less than at the full venue.

**Left in slots,** on purpose:
- The two that a client's disk has to reserve. A restart skips as many, and a daemon is promised to trade again within about five. So at 400 ms a disk that stalls for 0.8 s holds an order back.
- The two by which a clock may be slow, and the slot for which a client listens. The argument that no pad is used twice rests on them.
- Counts of evidence, such as the eight slots that a new relay must bring, and of room, such as the 16 that a client takes at once.

`client/tests/client/short_slots.rs` tests the relay's memory and the time to restart, and a test in `witness.rs` the calls. The others have no test in short slots, and those three were not run against the old code.

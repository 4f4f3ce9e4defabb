# Looking for a leak on real sockets

## The problem
The simulator shows that traces are equal, but its processes take no time. A client that works 100 µs longer over an order
would pass there. Only real sockets show that, and they are noisy: our machine had a load of 75 to 220 on 32 cores.

## Choices
| question | we chose | and not | because |
| --- | --- | --- | --- |
| how to listen | TCP proxies on loopback | a packet sniffer | anybody can run it, without root. It misses TCP's own fields |
| how to get between | `via` in `config.toml`, which says what to dial for an address | a wrapper around the relay and node | the watched servers stay the ordinary ones |
| where to plant leaks | two more traders in the same run | two more runs | they meet the same noise, so a run that is too noisy says so itself |
| which statistics | ranks | means | a stall of some milliseconds would hide 100 µs |
| when an order is handed in | at a random moment, waking the client | all at the start | that is the one step that cover lacks, so it must be in the test |

An extra byte was harder to plant than a delay, as no message of a client's can grow by one byte. The leaky trader sends a
message that relays throw away, with a text of no letters or of one.

## Every run
The tests were fixed in 91e8b58 before the first, and have not changed. All but the last had slots of 250 ms. What follows the table is about the first full run.

| run | slots | priority | orders filled | fired on the venue | fast cover | extra byte | verdict |
| --- | --- | --- | --- | --- | --- | --- | --- |
| trial | 200 | `nice -19` | 24 of 100 | none | missed, p = 0.08 | missed, p = 0.006 | failed: shows nothing |
| trial | 80 | `chrt -r 1` | 40 of 40 | none | missed, p = 0.03 | caught | failed: too short |
| full | 2,000 | `chrt -r 1` | 1,000 of 1,000 | none | p = 3e-25 | p = 5e-286 | passed |
| full, at a6901cb, with one-second slots | 2,000 | normal | 1,000 of 1,000 | none | p = 3e-27 | p = 1e-137 | passed |

`nice` did nothing, as Linux shares processors between sessions first, and three slots in four were refused. At real-time
priority none was, and the middle four fifths of the send times narrowed from over 2 ms to 0.44 ms. The full run took 13.5 cores
on average. Its program was 20c3db2 with the changes of 91e8b58, 2e3cf7c and ae6421e.

In the full run the least of the 1,120 p-values was 0.0003, which the correction makes 0.32. 73 were below 0.05 and 20 below
0.01, where chance gives up to 56 and 11 on average. The tests are far from independent: one slow slot shows in every stream,
and most streams' least values are three slots after the order, when its proof is done. We take that for chance. We did
not run again to see.

## What reading found, and the test could not
Both are far below what the test can see, and were fixed between the trials and the full run.
- **`encode` had a jump on whether there was an order**, under a comment that said that it had none. The arithmetic was all
  constant-time, but `Option::unwrap_or` had compiled to `je`. It now chooses between two addresses, and its machine code has
  no jump at all (Rust 1.95, x86-64). No test holds the compiler to that.
- **A maker's report was built by pushing a line for each fill**, so a filled maker allocated memory and an idle one did not. We
  had thought that harmless, since nothing is sent until the next fixed point. But a relay chooses when the nonces arrive. It can
  send them just before that point, or follow them with a request that is answered at once, and so time the reading. Now every book
  gets a line, and the list is closed up without a branch. Where a line is written still depends on the fills.

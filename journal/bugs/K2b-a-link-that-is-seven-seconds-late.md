# K2b: an honest node whose packets are 6 to 9 s late was fined

P65 promises that a node that is up to ten seconds late loses nothing, and it had been checked from outside only up to 2 s.

**How it showed.** Outside testing of the core delayed every IP packet that one node sent, and dropped none. About 12 s later it had lost a tenth of its bond.

| delay | runs with a fine |
| --- | --- |
| 3 to 5 s | 0 of 5 |
| 6 s | 1 of 2 |
| 7 s, at once or reached over 40 s | 4 of 4 |
| 9 s | 1 of 1 |

**Cause.** A node signs a receipt only once it has read the seal before. Its TCP acknowledgements are late too, so the validators' side of each link backs off, and the node reads nothing for about one delay.
Its receipt then takes another. So the gap is twice the delay. The simulator's links have no acknowledgements, and there 9.5 s costs nothing.

**A wrong guess.** We thought that a node which has read no seal for a few slots could send away notices by its own clock. But the sender is held up too. On a bare TCP link that turned 7 s late, words written every 100 ms were up to
13.9 s old on arrival (13.8 in a second run), and over UDP 7.1 s.

**Fix.** Silence is fined after [five tolerances and two beats](../silence.md#five-tolerances-always), which has the options and the cost.

**Test.** `a_node_that_is_seven_seconds_late_loses_nothing_though_its_links_back_off`, which was expected to fail until then. A pause of one delay stands in for the back-off.

**On real processes,** a delay of 9.5 s that set in on links which were up drew no fine in three runs, in the 22 s before the validators were restarted. [A new link with that delay does](K2c-a-new-link-that-is-very-late.md).

# S5: a test pulled the cable while its link was half made

**How it showed.** `a_link_is_doubted_for_as_long_as_it_is_silent` timed out in CI. With sixty at a time on two cores, it did so in 62 runs of 600.

**Cause.** A link between servers is reported once its first connection is up. The test could pull the cable before the second was, and a call that is made then is refused.
So the link ended at once, as it should, and the core was told. There was no link left to doubt. In each of 34 failures that were traced, the second call had failed and the caller had been given `Disconnected`.

**Fix.** The test was wrong, and the system was not. It now first has a message come on each lane. Its limits and what it asserts are the same. Under the same load it passed 2,000 runs of 2,000.
`a_long_partition_ends_the_link_and_it_comes_back` starts in the same way now. The race could let it pass with no long partition at all.
A second reader judged both as strict. That reader also saw that a step of the machine's clock would have reached these tests as an event that they did not expect. Their stand-in core now ignores it. That was never seen to happen.

**Cost.** None.

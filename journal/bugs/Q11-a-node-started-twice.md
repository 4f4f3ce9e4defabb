# Q11: starting a running node a second time halted the running one

**How it showed.** Outside testing of the operator's fixes ran `quillmark node` on the folder of a running node that had no `monitor`. The second could not listen, and the first halted with "the disk has failed".

**Cause.** A node opened its disk before it took its port, and opening removes the drafts of writes that were cut short. These were the first node's, on their way to their places. With a `monitor`, that port stopped the second in time.

**Fix.** A node does not open its disk while something listens on its address. It waits up to five seconds for that to end, as a process that was just killed may still hold the port.

**Not chosen at first.** A lock on the folder. The port refuses no start that could have listened, and is free again after any crash. But it does not guard a folder against two starts at the same moment, or against a second with another `listen` or on another machine.

**Test.** `a_second_start_of_a_node_leaves_the_drafts_of_the_first`.

**Cost.** A node whose port is taken says so five seconds later.

## The lock after all
A node also takes `flock` on its `data/` folder itself, so there is no file to go stale or into a backup. The away notices that a start sends during its self-test look at the lock too: with another `listen` they spoke for a node that was running.
Where a folder cannot be locked, as on some network file systems, the node starts and only the port guards it.

`a_second_start_of_a_node_whose_port_is_free_leaves_the_drafts_of_the_first` is the test. It was not run without the lock, and the away notices have none.

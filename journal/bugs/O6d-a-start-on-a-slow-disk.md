# O6d: a node that restarts on a slow disk was fined for the time that its start took

**How it showed.** Outside testing of the nodes and the ledger restarted a node on a disk whose syncs took 2 to 4 s. It lost a tenth in five runs of five: after 5 s down with its own `data/` or an empty one, and after no time down with an empty one.
On a quick disk, without a restart, or after no time down with its own `data/`, it lost nothing.

**Cause.** A node posts away notices while it takes its test ([O6b](O6b-a-slow-start.md)), and again once it runs. In between, `Folder::claim_data` and `FolderDisk::open` sync two to four times, and it has no link.

**Not taken.** The herald could run at every start, until just before the node's own shell does. But then every restart would take its links twice, and post a second notice, which can land after the node's own and
keep it out of crews for longer. That touches the timing of every restart.

**Fix.** The ledger allows [four more tolerances](../silence.md#five-tolerances-always), whatever they are spent on. The node is still unheard while it waits for its disk, so a start of over 40 s can cost a tenth.

**Test.** `a_node_that_restarts_on_a_slow_disk_or_a_slow_link_is_not_fined`. It replaces `a_node_that_restarts_is_heard_while_it_waits_for_its_disk`, which was expected to fail, and asked for the herald.

**On real processes,** under load, two nodes were down for 9.5 s and started with syncs of 4 s. The one with its own `data/` was unheard for 18 slots, and the one with none for 26. Neither was fined, then or in the next 40 slots on those disks.
A third was then killed. It paid a tenth at its 52nd missed seal, 50.8 s after the first, and `verify` accepted the evidence. One run.

# O6d: a node that restarts on a slow disk is fined for the time that its start takes

**How it showed.** A tester of the nodes and the ledger restarted a node on a disk whose syncs took 2 to 4 s. It lost a tenth in five runs of five: after 5 s down with its own `data/` or an empty one, and after no time down with an empty one.
On a quick disk, without a restart, or after no time down with its own `data/`, it lost nothing.

**Cause.** A node posts away notices while it takes its test ([O6b](O6b-a-slow-start.md)), and again once it runs. In between, `Folder::claim_data` and `FolderDisk::open` sync two to four times, and it has no link.

**State.** Open, and no fix was tried. The herald could run at every start, until just before the node's own shell does. But then every restart would take its links twice, and post a second notice, which can land after the node's own and
keep it out of crews for longer. That touches the timing of every restart, and there was no time to run the scenarios that would show it to be harmless.

**Test.** `a_node_that_restarts_is_heard_while_it_waits_for_its_disk` is expected to fail.

# stress 3: callers within the stated limits stopped a daemon

**Found by** outside testing of the daemons under stress, at f41fdff8.

**How it showed.** With 1,020 sockets open, a write of the records failed with "Too many open files", and the daemon refused all calls until a restart.

**Cause.** Only servers raised their limit, and the bounds on connections and streams added up to more than it.

**Fix.** A daemon raises its limit, and refuses sockets that would leave it under 192 files.

**Test.** Only the outside script, which now passes.

**Cost.** Under a hard limit of 1,024, some callers within the stated limits get `too_many`.

# ops 10: an archive vouched for history before it had checked it

**Found by** outside testing of the operators' tools, at 33911c61, by reading.

**How it could show.** An archive that is started on a copy of a store told servers that it held all up to its tip, as soon as it had listed the segments' names. Servers would then delete a proof or a block that the copy lacked, in the minutes before its first tour found that.

**Fix.** It says that it holds nothing until it has checked its last hour.

**Cost.** Servers prune nothing for that long after each start of an archive.

**Older history.** That left servers that keep over an hour free to delete older history before the first tour had reached it. The archive now names the rest of its first tour as a hole, so they wait for the tour, which goes back in time without rest. `it_lets_no_server_delete_what_is_older_than_the_hour_that_it_has_checked` failed without that. It gives the core its findings, and no run has had over an hour of history.

**Test.** `it_lets_no_server_delete_what_it_has_listed_and_has_yet_to_check`. A first test asked a restarted archive at once. It failed without the fix, but for the wrong reason: that earliest answer names all history as a hole, which is safe.

The same reading found that the auditor's unit had no way to give S3 credentials. It has an `EnvironmentFile` now, and every unit waits for its folder's mount. Neither was run under systemd.

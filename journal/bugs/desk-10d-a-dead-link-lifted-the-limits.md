# desk 10d: a link to a missing `limits.toml` lifted all limits

**Found by** outside testing of a trader's daemon, at f41fdff8.

**How it showed.** The file was a link to a share that was not mounted. The daemon started, and took 90 lots under `order_lots = 10`.

**Cause.** Reading such a link fails as reading no file does.

**Fix.** `read_if_present` calls a file absent only if its folder is there and lacks the name. In the same run the daemon now does not start. `fix.toml` had the same mistake, and is read likewise. An empty or unreadable `limits.toml` was refused already.

**Test.** `a_limits_file_that_is_a_link_to_nothing_lifts_no_limit`.

**Cost.** Such a daemon is down until the share is back.

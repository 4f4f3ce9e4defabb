# O8: a power cut after a first start left the daemon unable to start

**How it showed.** In the outside scenario `first-power-cut`, the daemon exited at every start, as its `token` was empty.

**Cause.** The token was written in place, and never synced. Others were like it:
- `keygen` synced the key, but not `config.toml`, `public.json`, or the folder's names. `viewing-key` synced nothing.
- Nothing synced the names of `data/` and `data/fix`.
- redb writes a new file's header, and then its magic number, and refuses for good a file that has only the first.

**Fix.** All are written beside their place, synced, and renamed, and their folders are synced: see `net/src/disk.rs`. `make_private_file` does so under a lock
on the folder, so that of two daemons the second cannot replace the records that the first has opened.

**Tests.** `a_private_file_is_there_whole_or_not_at_all_and_is_never_replaced`, and
`a_start_that_is_cut_short_as_it_makes_the_token_leaves_nothing_in_the_way`. No test in `cargo test` cuts the power: `first-power-cut` does.

**Cost.** A few more syncs at a start.

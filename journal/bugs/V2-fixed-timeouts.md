# V2: slow disks or links stopped the ledger altogether

**How it showed.** With 40 ms for a sync, or 160 ms on a link, no block was ever final, and nothing was logged.

**Cause.** The wait for a leader was always 200 ms, and for a view 500 ms. Every view timed out.

**Fix.** commonware fixes its timeouts for an engine's life, so the engine is given a clock that can run slow (`consensus/clock.rs`), and nothing is restarted.
`consensus/pace.rs` doubles the slowdown when views keep failing, up to 32, and takes it back as soon as blocks are quick. One faulty leader does not lengthen it.
The log says when it changes, `quillmark_slowdown` shows it, and from 8 on `/health` says that consensus is slow. All of consensus also runs on the machine's monotonic clock, so a step
of the wall clock neither holds up a timeout or a link's rate limit, nor cuts short the wait before a journal is used.

**What that left.** With 1 s on a link, a validator that restarted never got its links back. Both ends called at once, and the library turns a call
away while its own is under way. Each validator now calls only those listed before it, and a handshake may take 6 s. What it fetches while it catches up is given longer too.
With 500 ms a sync, a proposal could take more than the 3 s by which a voter lets its time be old, so that bound now grows with the timeouts.

**Tests.** `timeouts_grow_until_blocks_are_final_over_slow_links_and_shrink_again` and `timeouts_do_not_keep_growing_in_an_outage`, in `validator/src/consensus/tests`.
An outage that begins just after a dead leader's turn doubles the timeouts once, until blocks are final again. One that comes all at once does not, which has a test of its own.
Slow disks are tried only by `scripts/durability/slow_disks.py`.

On real processes, on a busy machine:

| | 40 ms a sync | 150 ms | 500 ms | 200 ms each way | 1 s each way |
| --- | --- | --- | --- | --- | --- |
| blocks in 12 s, where there were none | 21 | 6 | 2, after half a minute of none | 24 | 5 |

**Cost.** After a spell in which every view failed, a dead or hostile leader can cost up to 16 s once, until three blocks have been final.
A handshake no longer checks the peer's clock, which was allowed to be a day off.

# An export that streams

The target was a million rows in under 5 s and 200 MB. **It has not been shown to meet the time.**

**Before.** A day's fills were held whole, as rows and as JSON, in the daemon and again in the command.

**Now.** Records are not in the order of their slots, so the daemon still reads all of a day before it writes any. It holds each fill in under 100 bytes, sorts them, and writes as the caller reads. The command keeps what is over 16 MB in a file until all has come, so it never prints a short table.

    cargo build --release -p quillmark
    cargo run --release -p quillmark --example export -- target/release/quillmark [FILLS]

These runs had a build at `opt-level = 1`, on two cores of an overloaded machine. Each was made three times.

| fills | time | daemon | command |
| ---: | --- | ---: | ---: |
| 100,000 | 2.8 to 3.2 s | 53 MB | 14 MB |
| 1,000,000 | failed at the command's limit of 30 s, with no row printed | 126 MB | 21 MB |

**A bug in those runs.** A profile had the time in reading slots' records. Their cache drops its earliest slot first, and the first pass left it full of the day's last slots. So the second pass read up to five records again for each row. 28f48890 clears the cache between the passes.

**What is left.** Nothing has been timed with that fix, or with a release build, and the old export was never timed with this benchmark. Each export still reads the whole history.

# An export that streams

The target was a million rows in under 5 s and 200 MB. The command line now meets it, and Python only the memory.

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

**In optimised builds,** on four cores of a machine with a load of about 200, three runs each:

| a million fills | time | daemon | caller |
| --- | --- | ---: | ---: |
| `fills --csv`, on 0a8a63e5 | 4.6 to 4.8 s, and up to 5.2 in an earlier three | 148 MB | 20 MB |
| the same, with each slot's record read once, and numbers read without a copy | 3.8 to 4.0 s | 147 MB | 20 MB |
| Python's `trades()`, which parsed the whole answer at once | 17.0 to 17.8 s | 164 MB | 2,180 MB |
| the same, in pieces of 64 KB from a temporary file | 11.5 to 12.7 s | 180 MB | 814 MB |
| `each_trade()`, which keeps none | 8.7 to 9.4 s | 164 MB | 44 MB |

The first pass had read every slot's record for a time that only format 2 kept there. The two changes were not timed apart. For Python's rows the benchmark was given a program that calls the client in place of `fills`.

**What is left.** The daemon's one thread is the limit, with no part over a tenth of it. A daemon that trades also keeps still for 8% of each slot, and the benchmark's does not. Each export still reads the whole history.

# T6: one relay could run a trader's daemon out of memory with one message

**How it showed.** A frame of 16 MB took a daemon from 47 MB to 4 GB (`scripts/daemon_faults.py bloating-relay`).

The cause, the fix and the tests are those of [N2](N2-one-frame-kills.md). A daemon takes from a relay only what is for clients, and from an archive only recalled slots.

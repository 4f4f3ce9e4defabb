# P56: after a storm on slow cores the stock did not come back

**Open.** No fix was tried, and there is no test in CI.

**How it showed.** In [r76](../../docs/promises.md#the-runs), at 60905de, with keys rotated every 20 slots, the stock ran out during the faults and was still empty 66 s after the last. Slots were served as their tapes were made,
and two were refused after the 30 s that are allowed. No answer was wrong.

    BLACKBOX_TRADERS=12 scripts/blackbox.py target/release/quillmark --scenario storm --seed 80101 --seconds 150 --heavy

**Cause.** Not known. The machine's other cores were busy, and the nodes logged many makings that stalled, so they may just have had no time to spare. The same command passed at db712a6 and at 8fc1f51, where it had 11 faults and not 13.

"""Samples what a machine's cores, network and disks have done, as the kernel counts it. `machines.py` runs it during a replay."""

import csv
import gzip
import threading
import time
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

PERIOD_S = 0.04
# The cores' times are in ticks, and all but `time` count up from the machine's start.
COLUMNS = ("time", "user", "kernel", "disk", "stolen", "idle", "sent_bytes", "dropped_packets", "resent_segments")


def cores() -> list[int]:
    with open("/proc/stat") as file:
        user, nice, system, idle, iowait, irq, softirq, steal = map(int, file.readline().split()[1:9])
    return [user + nice, system + irq + softirq, iowait, steal, idle]


def network() -> list[int]:
    """The bytes are the busiest device's, as a tunnel's are counted again by the device that carries it."""
    rows = (line.split(":") for line in Path("/proc/net/dev").read_text().splitlines()[2:])
    devices = [[int(word) for word in counts.split()] for _, counts in rows]
    names, values = (line.split() for line in Path("/proc/net/snmp").read_text().splitlines() if line.startswith("Tcp:"))
    resent = int(values[names.index("RetransSegs")])
    return [max(it[8] for it in devices), sum(it[3] + it[11] for it in devices), resent]


@contextmanager
def recording(path: Path) -> Iterator[None]:
    """Samples until the block ends, and then adds the samples to a compressed CSV file."""
    rows: list[list[float]] = []
    ended = threading.Event()

    def sample() -> None:
        while not ended.wait(PERIOD_S):
            rows.append([round(time.time(), 4), *cores(), *network()])

    sampler = threading.Thread(target=sample, daemon=True)
    sampler.start()
    try:
        yield
    finally:
        ended.set()
        sampler.join()
        with gzip.open(path, "at", newline="") as file:
            csv.writer(file).writerows(rows)


def read(path: Path) -> list[list[float]]:
    with gzip.open(path, "rt", newline="") as file:
        return [[float(word) for word in row] for row in csv.reader(file)]

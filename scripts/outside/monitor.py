"""What an operator's Prometheus would see, and how busy the test's own cores are."""
import contextlib
import os
import time
import urllib.error
import urllib.request
from pathlib import Path

from .history import now
from .market import NODES, RELAYS, SERVERS, VALIDATORS
from .network import MONITOR_PORT, address

DIRECT = urllib.request.build_opener(urllib.request.ProxyHandler({}))


def page(name, path):
    try:
        with DIRECT.open(f"http://{address(name)}:{MONITOR_PORT}/{path}", timeout=0.3) as reply:
            return reply.read().decode()
    except urllib.error.HTTPError as error:
        return error.read().decode()
    except OSError:
        return "no answer"


def ticks():
    """The idle ones and all, on the cores that the test may use."""
    own = {f"cpu{core}" for core in os.sched_getaffinity(0)}
    rows = [list(map(int, line.split()[1:9])) for line in Path("/proc/stat").read_text().splitlines() if line.split()[0] in own]
    return sum(row[3] + row[4] for row in rows), sum(map(sum, rows))


def weight(folder, process):
    """In kilobytes. A proof's file is named for a slot."""
    disk, proofs, slots, memory = 0, 0, set(), 0
    for path in (Path(place, name) for place, _, names in os.walk(folder) for name in names):
        with contextlib.suppress(OSError):
            size = path.stat().st_blocks // 2
            disk += size
            if path.name.startswith("proof-"):
                proofs += size
                slots.add(path.name.split("-")[1])
    with contextlib.suppress(OSError):
        memory = process and int(Path(f"/proc/{process.pid}/statm").read_text().split()[1]) * os.sysconf("SC_PAGE_SIZE") // 1024
    return {"disk": disk, "disk without proofs": disk - proofs, "slots with proofs": len(slots), "memory": memory or 0}


class Monitor:
    def __init__(self, history, spare):
        self.history, self.servers, self.said = history, SERVERS + spare, {}

    def weigh(self, venue):
        """The servers' disks and memory, every five seconds."""
        while "closed" not in self.history:
            weights = {name: weight(venue.folder / name, venue.running.get(name)) for name in NODES + VALIDATORS + RELAYS}
            self.history["weights"].append([now(), weights])
            time.sleep(5)

    def health(self, name):
        said = page(name, "health").strip()
        if said != self.said.get(name):
            self.said[name] = said
            self.history["health"].append([now(), name, said])
        return said

    def watch(self):
        while "closed" not in self.history:
            before = ticks()
            well = [name for name in self.servers if self.health(name) == "ok" and name in NODES]
            lines = [line.split() for line in page((well or NODES)[0], "metrics").splitlines()]
            gauges = {line[0]: line[1] for line in lines if len(line) == 2}
            time.sleep(1)
            idle, whole = (after - earlier for after, earlier in zip(ticks(), before))
            readings = [int(gauges.get(f"quillmark_{name}", -1)) for name in ("tapes", "backlog", "epoch")]
            self.history["gauges"].append([now(), round(idle / whole, 2), *readings])

#!/usr/bin/env python3
"""Times a killed node from its start until it is healthy, in a running venue on this machine.

    scripts/restart.py target/release/quillmark

The venue has two assets, so that 40,000 traders fit on ten cores. It exits with 1 if a restart takes over --limit seconds.
"""

import argparse
import os
import re
import subprocess
import sys
import tempfile
import time
import urllib.request
from collections.abc import Callable
from pathlib import Path

DIRECT = urllib.request.build_opener(urllib.request.ProxyHandler({}))
FIRST_SLOT, EVERY_SLOTS = 6, 15


def is_healthy(url: str) -> bool:
    try:
        return DIRECT.open(url, timeout=5).status == 200
    except OSError:
        return False


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("program", type=Path)
    for name, usual in {"traders": 40_000, "slot-ms": 2000, "restarts": 3, "limit": 5}.items():
        parser.add_argument(f"--{name}", type=int, default=usual)
    args = parser.parse_args()
    nodes = [f"node{6 - nth % 7}" for nth in range(args.restarts)]
    faults = [word for nth, node in enumerate(nodes) for word in ("--fault", f"{FIRST_SLOT + nth * EVERY_SLOTS},kill,{node},1")]
    size = f"--traders {args.traders} --makers 2 --assets 2 --rate 4 --slot-ms {args.slot_ms}"
    with tempfile.TemporaryDirectory(prefix="quillmark-restart-") as place, open(Path(place, "up.log"), "w") as log:
        venue = subprocess.Popen([args.program.resolve(), "up", "--dir", place, *size.split(), *faults], stdout=log, stderr=log)

        def until(holds: Callable[[], object]) -> float:
            give_up = time.monotonic() + 600
            while not holds():
                if venue.poll() is not None or time.monotonic() > give_up:
                    sys.exit(Path(log.name).read_text()[-2000:])
                time.sleep(0.02)
            return time.monotonic()

        def restart(nth: int, node: str) -> float:
            def monitor() -> list[str]:
                return re.findall(rf"{node}\s+(http://\S+)/metrics", Path(log.name).read_text())

            def lives() -> int:
                return Path(place, "local", node, "log").read_text().count(" starting ")

            until(monitor)
            until(lambda: lives() > 1 + nth // 7)
            # A process has read the genesis file, and tested itself, before it says that it is starting.
            began = started(Path(place, "local"), node)
            return until(lambda: is_healthy(f"{monitor()[0]}/health")) - began

        try:
            took = [restart(nth, node) for nth, node in enumerate(nodes)]
        finally:
            venue.terminate()
            venue.wait()
    print("healthy after", ", ".join(f"{seconds:.1f}" for seconds in took), "s")
    return int(max(took) > args.limit)


def started(machine: Path, node: str) -> float:
    """When the node's process began, by the monotonic clock."""
    listed = subprocess.run(["pgrep", "-nf", f"perform {re.escape(str(machine))} {node}$"], capture_output=True, text=True, check=True)
    ticks = int(Path("/proc", listed.stdout.strip(), "stat").read_text().rsplit(")", 1)[1].split()[19])
    return time.monotonic() - (time.clock_gettime(time.CLOCK_BOOTTIME) - ticks / os.sysconf("SC_CLK_TCK"))


if __name__ == "__main__":
    sys.exit(main())

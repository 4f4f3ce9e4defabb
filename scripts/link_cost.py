#!/usr/bin/env python3
"""What a trader's own link costs a relay in each slot, and what a simulated trader costs.

    scripts/link_cost.py target/release/quillmark --dir /var/tmp/links
    scripts/link_cost.py target/release/quillmark --dir /var/tmp/links --kill 15,3

It replays a venue twice: on shared links, and then with links for each trader. A link's cost is the difference at relay0,
which has cores to itself. Calls are counted if `perf` can trace them. It exits with 1 if an order was missed or a check failed.
"""

import argparse
import csv
import json
import os
import re
import shutil
import statistics
import subprocess
import sys
import time
from collections import Counter
from pathlib import Path
from typing import Any

SCRIPTS = Path(__file__).resolve().parent
TRADERS_A_PROCESS = 4000
WRITES, READS = ["syscalls:sys_exit_writev", "syscalls:sys_exit_sendto"], ["syscalls:sys_exit_recvfrom"]
# A slot's writes to its clients are this far apart, unless they are of one burst.
BURSTS_APART_MS = 8


def run(*words: object) -> None:
    subprocess.run(list(map(str, words)), check=True, stdout=subprocess.DEVNULL)


def rows(path: Path) -> list[dict[str, str]]:
    return list(csv.DictReader(path.read_text().splitlines()))


def time_by_thread(processes: list[int]) -> Counter[str]:
    """In nanoseconds on a processor, by the threads' names."""
    spent: Counter[str] = Counter()
    for thread in (thread for process in processes for thread in Path(f"/proc/{process}/task").iterdir()):
        spent[(thread / "comm").read_text().strip()] += int((thread / "schedstat").read_text().split()[0])
    return spent


def kilobytes(processes: list[int]) -> int:
    statuses = (Path(f"/proc/{process}/status").read_text() for process in processes)
    return sum(int(status.split("RssAnon:")[1].split()[0]) for status in statuses)


class Replay:
    def __init__(self, args: argparse.Namespace, has_own_links: bool) -> None:
        self.args, self.has_own_links = args, has_own_links
        self.dir = args.dir / ("own" if has_own_links else "shared")
        self.workload, self.machine = args.dir / "workload", self.dir / "venue/127.0.0.1"
        cores = sorted(os.sched_getaffinity(0))
        self.relays_cores, self.other_cores = cores[: args.relay_cores], cores[args.relay_cores :]
        # Each trader links to two relays.
        self.links = args.traders * 2 / args.relays

    def prepare(self) -> None:
        args = self.args
        self.dir.mkdir()
        crowds = max(len(self.other_cores) // 2, -(-args.traders // TRADERS_A_PROCESS))
        counts = {"validator": 4, "node": 7, "relay": args.relays, "traders": crowds, "makers": 1, "prices": 1, "recorder": 1}
        names = (f"{role}{nth}" for role, count in counts.items() for nth in range(count))
        (self.dir / "hosts").write_text(f"127.0.0.1 {' '.join(names)}\n")
        places = ["--hosts", self.dir / "hosts", "--dir", self.machine.parent]
        terms = f"--seed links --slot-ms {args.slot_ms} --stock 8 --memory-gb 2".split()
        run(args.program, "replay", "prepare", self.workload, *places, *terms, *["--own-connections"] * self.has_own_links)
        config = self.machine / "relay0/config.toml"
        config.write_text(f"threads = {args.relay_cores}\n{config.read_text()}")

    def members(self, host: int, prefix: str) -> list[int]:
        children = " ".join(path.read_text() for path in Path(f"/proc/{host}/task").glob("*/children")).split()
        name = {int(child): Path(f"/proc/{child}/cmdline").read_text().rstrip("\0").split("\0")[-1] for child in children}
        return [child for child in name if name[child].startswith(prefix)]

    def await_slot(self, host: subprocess.Popen[bytes], slot: int) -> None:
        def settled() -> list[str]:
            log = self.machine / "makers0/log"
            return re.findall(r"settled.* slot=(\d+)", re.sub(r"\x1b\[[0-9;]*m", "", log.read_text())) if log.exists() else []

        while not any(int(it) >= slot for it in settled()):
            if host.poll() is not None:
                sys.exit(f"the replay ended early: see {self.dir}/host.log")
            time.sleep(0.02)

    def measure(self) -> dict[str, Any]:
        args = self.args
        with (self.dir / "host.log").open("w") as log:
            pinned = ["taskset", "-c", ",".join(map(str, self.other_cores))]
            host = subprocess.Popen([*pinned, args.program, "replay", "host", self.machine], stdout=log, stderr=log)
        try:
            self.await_slot(host, 0)
            relay, traders = self.members(host.pid, "relay0"), self.members(host.pid, "traders")
            run("taskset", "-acp", ",".join(map(str, self.relays_cores)), *relay)
            self.await_slot(host, args.first)
            before = [time_by_thread(relay), time_by_thread(traders)]
            time.sleep(args.span * args.slot_ms / 1000)
            relays, crowds = time_by_thread(relay) - before[0], time_by_thread(traders) - before[1]
            figures: dict[str, Any] = {
                "relay_us": round(relays.total() / 1000 / args.span / self.links, 1),
                "by_thread": {name: round(ns / 1000 / args.span / self.links, 1) for name, ns in relays.most_common(3)},
                "relay_kb": round(kilobytes(relay) / self.links, 1),
                "trader_us": round(crowds.total() / 1000 / args.span / args.traders),
                "trader_kb": round(kilobytes(traders) / args.traders),
            }
            if self.has_own_links:
                figures |= self.trace(relay[0])
            host.wait()
        finally:
            host.terminate()
            host.wait()
        return figures | self.check()

    def trace(self, relay: int) -> dict[str, Any]:
        """Counts calls in slots of their own, as tracing slows them. A burst is a run of writes to a quarter of the links."""
        slots, data = 3, self.dir / "perf.data"
        seconds = slots * self.args.slot_ms / 1000
        record = f"perf record -q -m 16M -e {','.join(WRITES + READS)} -o {data} -p {relay} -- sleep {seconds}"
        if not shutil.which("perf") or subprocess.run(record.split(), check=False).returncode:
            return {}
        listing = subprocess.check_output(["perf", "script", "-i", data, "-F", "comm,time,event"], text=True)
        calls = [line.split() for line in listing.splitlines() if line.split()[0] == "guest-io"]
        writes = [float(at[:-1]) * 1000 for _, at, event in calls if event[:-1] in WRITES]
        starts = [nth for nth, at in enumerate(writes) if nth == 0 or at - writes[nth - 1] > BURSTS_APART_MS]
        bursts = [writes[start:end] for start, end in zip(starts, [*starts[1:], len(writes)])]
        return {
            "writes": round(len(writes) / slots / self.links, 2),
            "reads": round((len(calls) - len(writes)) / slots / self.links, 2),
            "bursts_writes_ms": [[len(it), round(it[-1] - it[0])] for it in bursts if len(it) >= self.links / 4],
        }

    def check(self) -> dict[str, Any]:
        record = self.dir / "record"
        collect = [self.args.program, "replay", "collect", "--record", record, self.machine / "part"]
        subprocess.run(collect, check=True, capture_output=True)
        check = subprocess.run([SCRIPTS / "check.py", self.workload, record], check=False, stdout=subprocess.DEVNULL)
        orders = rows(record / "outcomes.csv")
        steady = [float(it["wait_ms"]) for it in orders if it["wait_ms"] and int(it["slot"]) >= self.args.first]
        return {
            "wait_ms": {"p50": statistics.median(steady), "p99": sorted(steady)[len(steady) * 99 // 100]},
            "packets": json.loads((record / "run.json").read_text())["packets"],
            "missed_by_slot": Counter(it["slot"] for it in orders if it["status"] == "missed"),
            "check": check.returncode,
        }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("program", type=Path)
    parser.add_argument("--dir", type=Path, required=True, help="a new folder")
    parser.add_argument("--traders", type=int, default=3600)
    parser.add_argument("--assets", type=int, default=32)
    parser.add_argument("--relays", type=int, default=2)
    parser.add_argument("--relay-cores", type=int, default=2)
    parser.add_argument("--slot-ms", type=int, default=1000)
    parser.add_argument("--first", type=int, default=12, help="the first slot that is timed")
    parser.add_argument("--span", type=int, default=10, help="how many are")
    parser.add_argument("--seed", type=int, default=7)
    parser.add_argument("--kill", metavar="SLOT,SLOTS", help="relay1 is dead for these")
    parser.add_argument("--own-only", action="store_true", help="leave out the replay on shared links")
    args = parser.parse_args()
    args.dir.mkdir(parents=True)
    size = f"--traders {args.traders} --makers 4 --assets {args.assets} --rate 20 --slots {args.first + args.span + 7} --seed {args.seed}"
    run(SCRIPTS / "workload.py", "--out", args.dir / "workload", *size.split())
    if args.kill:
        slot, slots = args.kill.split(",")
        (args.dir / "workload/faults.csv").write_text(f"slot,action,target,slots\n{slot},kill,relay1,{slots}\n")
    runs = []
    for has_own_links in [True] if args.own_only else [False, True]:
        replay = Replay(args, has_own_links)
        replay.prepare()
        runs.append(replay.measure())
        print(replay.dir.name, json.dumps(runs[-1]), flush=True)
    if len(runs) == 2:
        shared, own = runs
        print("a link:", ", ".join(f"{own[key] - shared[key]:.1f} {key[-2:]}" for key in ("relay_us", "relay_kb")))
    sys.exit(any(it["check"] or it["missed_by_slot"] for it in runs))


if __name__ == "__main__":
    main()

#!/usr/bin/env python3
"""scripts/time_table.py [--slots FIRST LAST] OUT...: where a replay's time went, as Markdown, from every machine's `--out` folder of `machines.py`.

For each phase of a slot it gives when half, nine tenths and all of its servers had finished, what their machines did
until nine tenths had, and which server was last most often. Times are from the slot's close, and are the median slot's.
"""

import argparse
import csv
import gzip
import json
import math
import re
import sys
from bisect import bisect_left
from collections import Counter, defaultdict
from collections.abc import Iterable
from dataclasses import dataclass
from pathlib import Path

import gauges
from check import ANSWERED

# Each phase, the role that does it, and the step of docs/trace.md that ends it. It begins when half have ended the one before.
PHASES = (
    ("traders send", "traders", "packets_sent"),
    ("relays pass packets on", "relay", "packets_sent"),
    ("nodes sign receipts", "node", "receipt_sent"),
    ("the seal", "validator", "seal_final"),
    ("the lottery", "node", "run_started"),
    ("the run", "node", "run_ended"),
    ("state to disk, and vote", "node", "vote_sent"),
    ("the verdict", "validator", "result_final"),
    ("nodes release nonces", "node", "release_sent"),
    ("relays have the nonces", "relay", "released"),
    ("relays queue answers", "relay", "clients_sent"),
)
CORE_STATES = gauges.COLUMNS[1:6]

BySlot = dict[int, dict[str, float]]


def rank(values: Iterable[float], share: float) -> float:
    ordered = sorted(values)
    return ordered[max(0, math.ceil(share * len(ordered)) - 1)] if ordered else math.nan


def role_of(process: str) -> str:
    return process.rstrip("0123456789")


@dataclass
class Machine:
    processes: list[str]
    samples: list[list[float]]

    def at(self, moment: float) -> list[float]:
        """Every gauge at a Unix time, on the line between the samples around it."""
        place = min(max(bisect_left(self.samples, moment, key=lambda row: row[0]), 1), len(self.samples) - 1)
        before, after = self.samples[place - 1 : place + 1]
        share = min(max((moment - before[0]) / (after[0] - before[0]), 0), 1)
        return [a + (b - a) * share for a, b in zip(before, after, strict=True)]


def used(machines: list[Machine], spans: list[tuple[float, float]]) -> dict[str, float]:
    """How far each gauge went, over all these machines and spans of time."""
    total: dict[str, float] = dict.fromkeys(gauges.COLUMNS, 0)
    for machine in machines:
        for start, end in spans:
            for name, first, last in zip(gauges.COLUMNS, machine.at(start), machine.at(end), strict=True):
                total[name] += last - first
    return total


def shares(total: dict[str, float]) -> list[str]:
    ticks = sum(total[state] for state in CORE_STATES)
    if not ticks:
        return [""] * (len(CORE_STATES) + 1)
    return [f"{total[state] / ticks:.0%}" for state in CORE_STATES] + [f"{total['sent_bytes'] / total['time'] / 1e6:.0f}"]


def table(heads: list[str], body: list[list[str]]) -> str:
    lines = [heads, ["---"] + ["---:"] * (len(heads) - 1), *body]
    return "\n".join(f"| {' | '.join(line)} |" for line in lines) + "\n"


class Replay:
    def __init__(self, folders: list[Path], slots: range) -> None:
        self.slots = slots
        self.folder = next(folder for folder in folders if (folder / "verdict.txt").exists())
        self.machines = [Machine((it / "processes.txt").read_text().split(), gauges.read(it / "gauges.csv.gz")) for it in folders]
        self.run = json.loads(gzip.decompress((self.folder / "run.json.gz").read_bytes()))
        self.first_close = float(re.findall(r"slot 0 closed at (\S+)", (self.folder / "verdict.txt").read_text())[0])
        self.trace: dict[tuple[str, str], BySlot] = defaultdict(lambda: defaultdict(dict))
        for row in self.rows("trace.csv.gz"):
            servers = self.trace[role_of(row["process"]), row["step"]][int(row["slot"])]
            servers[row["process"]] = max(float(row["ms"]), servers.get(row["process"], -math.inf))

    def rows(self, name: str) -> list[dict[str, str]]:
        with gzip.open(self.folder / name, "rt", newline="") as file:
            return [row for row in csv.DictReader(file) if int(row["slot"]) in self.slots]

    def moment(self, slot: int, ms: float) -> float:
        return float(self.first_close + (slot * self.run["slot_ms"] + ms) / 1000)

    def hosts(self, role: str) -> list[Machine]:
        return [machine for machine in self.machines if role in map(role_of, machine.processes)]

    def typical(self, role: str, step: str, share: float) -> float:
        return rank((rank(servers.values(), share) for servers in self.trace[role, step].values()), 0.5)

    def phases(self) -> str:
        body: list[list[str]] = []
        earlier: BySlot = {}
        for name, role, step in PHASES:
            slots = self.trace[role, step]
            if not slots:
                continue
            times = [f"{self.typical(role, step, share):.0f}" for share in (0.5, 0.9, 1)]
            worst = rank((rank(servers.values(), 0.5) for servers in slots.values()), 0.99)
            spans = [
                (self.moment(slot, rank(earlier[slot].values(), 0.5)), self.moment(slot, rank(servers.values(), 0.9)))
                for slot, servers in slots.items()
                if slot in earlier
            ]
            busy = shares(used(self.hosts(role), [span for span in spans if span[0] < span[1]]))
            last, count = Counter(max(servers, key=servers.__getitem__) for servers in slots.values()).most_common(1)[0]
            body.append([name, *times, f"{worst:.0f}", *busy, f"{last}, {count / len(slots):.0%}"])
            earlier = slots
        heads = ["phase, ms", "half", "90%", "last", "half, in the worst 1% of slots", *CORE_STATES, "MB/s out", "most often last"]
        return table(heads, body)

    def orders(self) -> str:
        outcomes = self.rows("outcomes.csv.gz")
        waits = [float(row["wait_ms"]) if row["status"] in ANSWERED else math.inf for row in outcomes]
        lead, slot = self.run["send_lead_ms"], self.run["slot_ms"]
        cells = [f"{rank(waits, share):.0f}" for share in (0.5, 0.9, 0.99)]
        calls = [f"{rank(waits, 0.5) + slot / 2 + lead:.0f}", f"{rank(waits, 0.99) + slot + lead:.0f}"]
        heads = ["orders", "from the close: half", "90%", "99%", "from the call: typical", "slowest 1%"]
        return table(heads, [[str(len(waits)), *cells, *calls]])

    def runs(self) -> str:
        def mean(step: str, node: str) -> float:
            slots = self.trace["node", step].values()
            return sum(servers.get(node, 0) for servers in slots) / max(1, len(slots))

        nodes = sorted({node for servers in self.trace["node", "computing"].values() for node in servers})
        body = []
        for node in nodes:
            caused = sum(mean(f"waiting_for_{node}", other) for other in nodes) / (len(nodes) - 1)
            body.append([node, *(f"{ms:.0f}" for ms in (mean("computing", node), mean("waiting", node), caused))])
        return table(["the mean run, ms", "computing", "waiting for peers", "a peer's wait that it ended"], body)

    def whole(self) -> str:
        span = [(self.moment(self.slots.start, 0), self.moment(max(self.trace["node", "sealed"]), 0))]
        body = []
        for machine in sorted(self.machines, key=lambda it: (role_of(it.processes[0]), len(it.processes[0]), it.processes)):
            total = used([machine], span)
            body.append([" ".join(machine.processes), *shares(total), f"{total['dropped_packets']:.0f}", f"{total['resent_segments']:.0f}"])
        return table(["machine, over all slots", *CORE_STATES, "MB/s out", "packets dropped", "segments sent again"], body)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--slots", type=int, nargs=2, metavar=("FIRST", "LAST"), default=(0, sys.maxsize - 1), help="only these")
    parser.add_argument("folders", type=Path, nargs="+", metavar="OUT")
    args = parser.parse_args()
    folders = args.folders
    if not any((folder / "verdict.txt").exists() for folder in folders):
        sys.exit("None of these folders has verdict.txt, which is in the last machine's.")
    replay = Replay(folders, range(args.slots[0], args.slots[1] + 1))
    print(replay.orders(), replay.phases(), replay.runs(), replay.whole(), sep="\n", end="")


if __name__ == "__main__":
    main()

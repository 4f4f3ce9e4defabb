#!/usr/bin/env python3
"""Replays a venue whose traders have links of their own, harms those links for a while, and shows how they recover.

    scripts/lossy_links.py target/release/quillmark --dir /var/tmp/lossy --bursts 0.1
    scripts/lossy_links.py target/release/quillmark --dir /var/tmp/lossy --bottleneck 1.5

The traders are in one network namespace, and all else is in another. It needs root, `ip`, `tc`, `nft` and `unshare`.
It exits with 1 if an order is missed, or waits for over a slot, from five seconds after the harm has ended.
"""

import argparse
import contextlib
import csv
import json
import os
import random
import statistics
import struct
import subprocess
import sys
import time
from collections import Counter, defaultdict
from collections.abc import Iterator
from pathlib import Path

SERVERS, TRADERS = "198.18.0.1", "198.18.0.2"
BURST_MS = 50
RECOVERY_SECONDS = 5
TRADERS_A_PROCESS = 2_500
QUEUE_BYTES = 256_000
# On the way in, as a sender would be told of a packet that its own kernel dropped.
DROP_IN_BURSTS = """table inet harm {
    set dark { type ipv4_addr; flags timeout; }
    chain coming { type filter hook input priority 0; iifname != "lo" ip saddr @dark drop; }
}"""


def run(command: str) -> None:
    subprocess.run(command.split(), check=True, stdout=subprocess.DEVNULL)


@contextlib.contextmanager
def process(command: str) -> Iterator[subprocess.Popen[bytes]]:
    started = subprocess.Popen(command.split(), stdout=subprocess.DEVNULL)
    try:
        yield started
    finally:
        started.kill()
        started.wait()


def connect(holder: int) -> str:
    """Joins this namespace to that process's, and gives the prefix that runs a command there."""
    while os.readlink(f"/proc/{holder}/ns/net") == os.readlink("/proc/self/ns/net"):
        time.sleep(0.01)
    there = f"nsenter --net --target {holder} "
    run(f"ip link add near type veth peer name far netns {holder}")
    for prefix, device, address in [("", "near", SERVERS), (there, "far", TRADERS)]:
        for command in ["ip link set lo up", f"ip address add {address}/24 dev {device}", f"ip link set {device} up"]:
            run(prefix + command)
    return there


def sent_bytes() -> int:
    """All that has been put on the wire to the traders."""
    return int(next(line for line in Path("/proc/net/dev").read_text().splitlines() if "near:" in line).split()[9])


class Replay:
    def __init__(self, args: argparse.Namespace) -> None:
        self.args, self.dir, self.program = args, args.dir.resolve(), args.program.resolve()
        self.slot = args.slot_ms / 1000
        self.first_harmed, self.first_healed = args.before, args.before + args.during
        self.slots = self.first_healed + args.after
        self.first_close, self.there = 0.0, ""

    def prepare(self) -> None:
        args = self.args
        self.dir.mkdir(parents=True)
        size = f"--traders {args.traders} --makers 4 --assets 2 --rate {args.rate} --slots {self.slots} --seed {args.seed}"
        run(f"{sys.executable} {Path(__file__).with_name('workload.py')} --out {self.dir}/workload {size}")
        counts = {"node": 7, "validator": 4, "relay": 2, "makers": 1, "prices": 1, "recorder": 1}
        servers = " ".join(f"{role}{nth}" for role, count in counts.items() for nth in range(count))
        traders = " ".join(f"traders{nth}" for nth in range(max(2, -(-args.traders // TRADERS_A_PROCESS))))
        (self.dir / "hosts").write_text(f"{TRADERS} {traders}\n{SERVERS} {servers}\n")
        options = f"--seed {args.seed} --slot-ms {args.slot_ms} --own-connections"
        run(f"{self.program} replay prepare {self.dir}/workload --hosts {self.dir}/hosts --dir {self.dir} {options}")

    def until_slot(self, slot: int) -> float:
        """The seconds until that slot opens."""
        return self.first_close + (slot - 1) * self.slot - time.time()

    def await_opening(self, host: subprocess.Popen[bytes]) -> None:
        schedule = self.dir / SERVERS / "part" / "schedule"
        while not schedule.exists():
            if host.poll() is not None:
                sys.exit(f"the venue did not open: see the logs in {self.dir}")
            time.sleep(0.1)
        first_close_us, _, set_back_us = struct.unpack("<QIQ", schedule.read_bytes())
        self.first_close = (first_close_us - set_back_us) / 1e6

    def drop_in_bursts(self, share: float) -> None:
        draw = random.Random(self.args.seed)
        for prefix in ["", self.there]:
            subprocess.run(f"{prefix}nft -f -".split(), input=DROP_IN_BURSTS, text=True, check=True)
        while self.until_slot(self.first_healed) > 0:
            next_at = time.time() + BURST_MS / 1000 * (1 + draw.expovariate(share / (1 - share)))
            for prefix, sender in [("", TRADERS), (self.there, SERVERS)]:
                run(f"{prefix}nft add element inet harm dark {{ {sender} timeout {BURST_MS}ms }}")
            time.sleep(max(0, min(next_at - time.time(), self.until_slot(self.first_healed))))

    def harm(self) -> None:
        args, calm_slots = self.args, min(5, self.first_harmed)
        time.sleep(max(0, self.until_slot(self.first_harmed - calm_slots)))
        before = sent_bytes()
        time.sleep(max(0, self.until_slot(self.first_harmed)))
        usual_bits = (sent_bytes() - before) * 8 / (calm_slots * self.slot)
        if args.bottleneck:
            shape = f"rate {round(args.bottleneck * usual_bits)}bit burst 64k limit {QUEUE_BYTES}"
            run(f"tc qdisc add dev near root tbf {shape}")
        if args.bursts:
            self.drop_in_bursts(args.bursts)
        time.sleep(max(0, self.until_slot(self.first_healed)))
        if args.bottleneck and not args.keep_bottleneck:
            run("tc qdisc delete dev near root")

    def play(self) -> None:
        with process("unshare --net sleep infinity") as holder:
            self.there, host = connect(holder.pid), f"{self.program} replay host {self.dir}/"
            with process(self.there + host + TRADERS) as traders, process(host + SERVERS) as servers:
                self.await_opening(servers)
                self.harm()
                if any(each.wait(timeout=self.slots * self.slot + 240) for each in (traders, servers)):
                    sys.exit(f"the replay failed: see the logs in {self.dir}")
        run(f"{self.program} replay collect --record {self.dir}/record {self.dir}/{TRADERS}/part {self.dir}/{SERVERS}/part")

    def rows(self, table: str) -> list[dict[str, str]]:
        with (self.dir / "record" / f"{table}.csv").open() as file:
            return list(csv.DictReader(file))

    def report(self) -> bool:
        orders, sent = defaultdict(list), Counter[int]()
        for row in self.rows("outcomes"):
            orders[int(row["slot"])].append(row)
        for row in self.rows("traffic"):
            sent[int(row["slot"])] += int(row["bytes_out"]) * row["process"].startswith("relay")
        print("slots      orders  missed  median_ms  slowest_ms  relays_MB_a_slot")
        last_bad = self.first_healed - 1
        for first in range(0, self.slots, 5):
            slots = range(first, min(first + 5, self.slots))
            rows = [row for slot in slots for row in orders[slot]]
            missed = [row for row in rows if row["status"] in ("missed", "refused")]
            waits = [float(row["wait_ms"]) for row in rows]
            late = [row for row in rows if float(row["wait_ms"]) > self.args.slot_ms]
            last_bad = max([last_bad, *(int(row["slot"]) for row in missed + late)])
            mark = "*" if self.first_harmed <= first < self.first_healed else " "
            print(
                f"{first:3}-{slots[-1]:<3} {mark} {len(rows):7} {len(missed):7} {statistics.median(waits):10.0f} "
                f"{max(waits):11.0f} {statistics.mean(sent[slot] for slot in slots) / 1e6:17.1f}"
            )
        seconds = (last_bad + 1 - self.first_healed) * self.slot
        sealed = json.loads((self.dir / "record" / "run.json").read_text())["packets"]
        print(f"packets_missed_percent {100 - 100 * sealed / (self.args.traders * self.slots):.2f}")
        print(f"recovery_seconds {seconds:.1f}" + " or more" * (last_bad == self.slots - 1))
        return seconds <= RECOVERY_SECONDS


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("program", type=Path)
    parser.add_argument("--dir", type=Path, required=True, help="a new folder for the venue and its record")
    parser.add_argument("--traders", type=int, default=2500)
    parser.add_argument("--rate", type=int, default=30, help="orders a slot, whose waits are the sample")
    parser.add_argument("--slot-ms", type=int, default=500)
    parser.add_argument("--seed", type=int, default=random.randrange(1 << 30))
    parser.add_argument("--before", type=int, default=20, help="slots before the harm")
    parser.add_argument("--during", type=int, default=30, help="slots of it")
    parser.add_argument("--after", type=int, default=50, help="slots after it")
    parser.add_argument("--bursts", type=float, help=f"lose all packets for this share of the time, {BURST_MS} ms at once")
    parser.add_argument("--bottleneck", type=float, help="carry only so many times the traders' usual bytes, behind a short queue")
    parser.add_argument("--keep-bottleneck", action="store_true", help="only the bursts end")
    parser.add_argument("--inside", action="store_true", help=argparse.SUPPRESS)
    args = parser.parse_args()
    if not args.inside:
        os.execvp("unshare", ["unshare", "--net", sys.executable, *sys.argv, "--inside"])
    replay = Replay(args)
    replay.prepare()
    replay.play()
    return 0 if replay.report() else 1


if __name__ == "__main__":
    sys.exit(main())

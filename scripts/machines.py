#!/usr/bin/env python3
"""Replay a workload on any list of machines, and judge the record.

Every machine needs this repository's scripts and the program, and runs the same command with its own place in the list:

    scripts/machines.py play --index 3 --hosts a,b,c,d --dir /var/tmp/run --out results \\
        --workload "--traders 4000 --rate 50 --slots 200 --faults splits" --replay "--stock 60"

`ssh`, with the same options but for the index, does that on all of them, and `local` does it on this one alone.

Each machine writes the workload and its own keys from the seed, so nothing is copied beforehand. They start together. At the
end each sends its part of the record to the last machine, which merges the parts, runs the checkers, and leaves what they said
in OUT/verdict.txt. Whoever has the seed has every key, and parts travel in the clear: use a network that you trust.
"""
import argparse
import gzip
import json
import math
import shlex
import shutil
import struct
import subprocess
import sys
import tarfile
import threading
import time
import urllib.request
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path

import gauges

SCRIPTS = Path(__file__).resolve().parent
FIRST_PORT = 7400
# A machine's servers take three ports each, from its first. The last machine's meeting point is above any of them.
MEETING_PORT_OFFSET = 60
TRADERS_A_PROCESS = TRADERS_A_RELAY = 2_500
PATIENCE_TO_START, PATIENCE_TO_GATHER = 1800, 180  # seconds
SMALL_TABLES = ("run.json", "slots.csv", "slashings.csv", "usage.csv", "traffic.csv", "outcomes.csv", "trace.csv")


def say(text):
    print(time.strftime("%H:%M:%S"), text, flush=True)


def lay_out(machines, traders, relays):
    """Each machine's processes. If there are enough, each server has a machine to itself: first the seven nodes, then the
    four validators and the relays. Traders fill the rest but the last, which has the makers, the prices and the recorder."""
    layout = [[] for _ in range(machines)]
    others = layout[7:] or layout
    for index in range(7):
        layout[index % machines].append(f"node{index}")
    for place, server in enumerate([f"validator{i}" for i in range(4)] + [f"relay{i}" for i in range(relays)]):
        others[place % len(others)].append(server)
    clients = layout[11 + relays:-1] or others
    for index in range(max(2, len(clients), math.ceil(traders / TRADERS_A_PROCESS))):
        clients[index % len(clients)].append(f"traders{index}")
    layout[-1] += ["makers0", "prices0", "recorder0"]
    return layout


class Meeting(ThreadingHTTPServer):
    """On the last machine. It tells the time, says when all are ready to start, and takes their parts."""

    def __init__(self, address, run):
        super().__init__(address, self.Call)
        self.run, self.ready = run, set()
        threading.Thread(target=self.serve_forever, daemon=True).start()

    class Call(BaseHTTPRequestHandler):
        def do_GET(self):
            run, ready = self.server.run, self.server.ready
            ready.add(self.path)
            self.reply(f"{time.time()} {len(ready) == len(run.hosts) or run.has_started()}")

        def do_PUT(self):
            path, left = self.server.run.parcel(int(self.path[1:])), int(self.headers["Content-Length"])
            with open(path.with_suffix(".coming"), "wb") as file:
                while left and (chunk := self.rfile.read(min(left, 1 << 20))):
                    left -= file.write(chunk)
            if not left:
                path.with_suffix(".coming").rename(path)
                self.reply("taken")

        def reply(self, text):
            self.send_response(200)
            self.end_headers()
            self.wfile.write(text.encode())

        def log_message(self, *_):
            pass


class Run:
    """One machine's share of a run."""

    def __init__(self, args):
        self.args, self.hosts, self.program = args, args.hosts, args.program.resolve()
        self.dir, self.out = args.dir.resolve(), args.out.resolve()
        self.workload, self.record = self.dir / "workload", self.dir / "record"
        self.folder = self.dir / "machines" / self.hosts[args.index]
        self.is_last = args.index == len(self.hosts) - 1
        host, _, port = self.hosts[-1].partition(":")
        self.meeting = host, int(port or FIRST_PORT) + MEETING_PORT_OFFSET
        for folder in (self.dir, self.out):
            folder.mkdir(parents=True, exist_ok=True)

    def parcel(self, index):
        return self.dir / f"part{index}.tar"

    def has_started(self):
        return (self.folder / "part").exists()

    def call(self, **request):
        url = "http://{}:{}/{}".format(*self.meeting, self.args.index)
        direct = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        with direct.open(urllib.request.Request(url, **request), timeout=30) as reply:
            return reply.read().decode()

    def prepare(self):
        options = shlex.split(self.args.workload)
        subprocess.run([sys.executable, SCRIPTS / "workload.py", "--out", self.workload, *options], check=True)
        traders = json.loads((self.workload / "venue.json").read_text())["traders"]
        layout = lay_out(len(self.hosts), traders, self.args.relays or max(2, math.ceil(traders / TRADERS_A_RELAY)))
        lines = [" ".join([host, *processes]) for host, processes in zip(self.hosts, layout)]
        (self.out / "processes.txt").write_text(" ".join(layout[self.args.index]) + "\n")
        (self.dir / "hosts").write_text("\n".join(lines) + "\n")
        say(f"preparing {lines[self.args.index]}")
        subprocess.run([self.program, "replay", "prepare", self.workload, "--hosts", self.dir / "hosts", "--seed", self.args.seed,
                        "--dir", self.folder.parent, *shlex.split(self.args.replay)], check=True, stdout=subprocess.DEVNULL)
        for other in set(self.folder.parent.iterdir()) - {self.folder}:
            shutil.rmtree(other)

    def meet(self):
        """Waits until every machine is ready, and compares clocks, as waits are measured across them."""
        def sample():
            asked = time.time()
            theirs, all_ready = self.call().split()
            round_trip = time.time() - asked
            return round_trip, float(theirs) - asked - round_trip / 2, all_ready == "True"

        persist("every machine to be ready", PATIENCE_TO_START, lambda: sample()[2])
        round_trip, behind, _ = min(sample() for _ in range(20))
        say(f"this clock is {behind * 1000:.1f} ms behind the last machine's, to within {round_trip * 500:.1f} ms")
        if self.args.set_clock and not self.is_last:
            time.clock_settime(time.CLOCK_REALTIME, time.time() + behind)

    def play(self):
        """Does it all, or goes on where an earlier life of this machine stopped."""
        if not self.folder.exists():
            self.prepare()
        if self.is_last:
            Meeting(self.meeting, self)
        if not self.has_started():
            self.meet()
        try:
            if not (self.folder / "part" / "finished").exists():
                with gauges.recording(self.out / "gauges.csv.gz"):
                    subprocess.run([self.program, "replay", "host", self.folder], check=True)
        finally:
            for log in self.folder.glob("*/log"):
                (self.out / f"{log.parent.name}.log.gz").write_bytes(gzip.compress(log.read_bytes()[-8 << 20:]))
        for data in self.folder.glob("*/data"):
            shutil.rmtree(data)
        if self.is_last:
            self.collect()
            return self.judge()
        self.send_part()
        return True

    def send_part(self):
        parcel = self.parcel(self.args.index)
        with tarfile.open(parcel, "w") as archive:
            archive.add(self.folder / "part", arcname=".")

        def send():
            with open(parcel, "rb") as file:
                return self.call(method="PUT", data=file, headers={"Content-Length": parcel.stat().st_size})

        persist("the last machine to take this part", PATIENCE_TO_GATHER, send)

    def collect(self):
        parcels = [self.parcel(index) for index in range(len(self.hosts) - 1)]
        try:
            persist("the parts", PATIENCE_TO_GATHER, lambda: all(parcel.exists() for parcel in parcels))
        except TimeoutError:  # A machine may have been lost for good. The checkers will say whether that matters.
            say(f"going on without {[parcel.stem for parcel in parcels if not parcel.exists()]}")
        parts = [self.folder / "part"]
        for parcel in filter(Path.exists, parcels):
            parts.append(parcel.with_suffix(""))
            with tarfile.open(parcel) as archive:
                archive.extractall(parts[-1], filter="data")
        subprocess.run([self.program, "replay", "collect", "--record", self.record, *parts], check=True)

    def add_outside_faults(self):
        """Puts faults that were made from outside into faults.csv, over the slots in which they began and ended."""
        faults, planned = self.workload / "faults.csv", self.dir / "planned-faults.csv"
        if not planned.exists():
            shutil.copy(faults, planned)
        first_close_us, slot_ms, set_back_us = struct.unpack("<QIQ", (self.folder / "part" / "schedule").read_bytes())
        first_close_us -= set_back_us
        rows = ""
        for fault in self.args.struck:
            start, end, action, target = fault.split(",")
            first, last = (math.ceil((float(at) - first_close_us / 1e6) * 1000 / slot_ms) for at in (start, end))
            rows += f"{first},{action},{target},{max(1, last - first)}\n"
        faults.write_text(planned.read_text() + rows)
        return f"slot 0 closed at {first_close_us / 1e6:.3f}\n{faults.read_text()}"

    def judge(self):
        report, failed = self.add_outside_faults(), []
        checks = {"audit": [self.program, "audit", self.record],
                  "check.py": [sys.executable, SCRIPTS / "check.py", self.workload, self.record],
                  "check_faults.py": [sys.executable, SCRIPTS / "check_faults.py", self.workload, self.record, "--program", self.program]}
        for name, command in checks.items():
            done = subprocess.run(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True, check=False)
            report += f"--- {name} exited with {done.returncode}\n{done.stdout[-6000:]}"
            failed += [name] * bool(done.returncode)
        report += f"FAILED: {', '.join(failed)}\n" if failed else "PASSED\n"
        for name in SMALL_TABLES:
            (self.out / f"{name}.gz").write_bytes(gzip.compress((self.record / name).read_bytes()))
        (self.out / "trace.txt").write_bytes(subprocess.run([self.program, "trace", self.record], capture_output=True, check=False).stdout)
        (self.out / "verdict.txt").write_text(report)
        print(report, end="")
        return not failed


def persist(what, seconds, succeeds):
    give_up = time.monotonic() + seconds
    while time.monotonic() < give_up:
        try:
            if succeeds():
                return
        except OSError:
            pass
        time.sleep(0.2)
    raise TimeoutError(f"gave up waiting for {what}")


def everywhere(args):
    """Runs `play` for each machine. Over ssh, paths must mean the same there as here."""
    def start(index, host):
        own = {"dir": args.dir / str(index), "out": args.out / str(index)} if args.verb == "local" else {}
        names = ("dir", "out", "program", "seed", "relays", "workload", "replay")
        command = [SCRIPTS / "machines.py", "play", f"--index={index}", f"--hosts={','.join(args.hosts)}",
                   *(f"--{name}={own.get(name, getattr(args, name))}" for name in names), *["--set-clock"] * args.set_clock]
        if args.verb == "ssh":
            command = ["ssh", "-n", host.partition(":")[0], f"cd {shlex.quote(str(Path.cwd()))} && {shlex.join(map(str, command))}"]
        with open(args.out / f"machine{index}.log", "w") as log:
            return subprocess.Popen(command, stdout=log, stderr=log)

    args.out.mkdir(parents=True, exist_ok=True)
    machines = [start(index, host) for index, host in enumerate(args.hosts)]
    failed = [host for host, machine in zip(args.hosts, machines) if machine.wait()]
    print((args.out / f"machine{len(machines) - 1}.log").read_text()[-8000:], end="")
    if failed:
        say(f"failed on {', '.join(failed)}: the logs are in {args.out}")
    return not failed


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("verb", choices=("play", "ssh", "local", "judge"), help="`judge` runs the checkers again, on the last machine")
    parser.add_argument("--hosts", type=lambda text: text.split(","), required=True,
                        help=f"addresses, with commas. Each may name its first port, if not {FIRST_PORT}, and needs the {MEETING_PORT_OFFSET} after it")
    parser.add_argument("--index", type=int, help="this machine's place among the hosts, from 0")
    parser.add_argument("--dir", type=Path, required=True, help="a folder for this run alone, with room for the servers' data")
    parser.add_argument("--out", type=Path, required=True, help="for what is worth keeping: logs, the verdict and the small tables")
    parser.add_argument("--program", type=Path, default=SCRIPTS.parent / "target/release/quillmark")
    parser.add_argument("--seed", default="1", help="of the keys")
    parser.add_argument("--relays", type=int, default=0, help=f"how many, if not one for each {TRADERS_A_RELAY:,} traders")
    parser.add_argument("--workload", default="", help="options for workload.py")
    parser.add_argument("--replay", default="", help="options for `quillmark replay prepare`")
    # Waits are measured across machines, whose clocks were up to 100 ms apart in runs where they were not set. Off by
    # default, as it needs root, and changes the machine's clock. Turn it on for timed runs on machines of your own
    # whose clocks disagree. The figure is in docs/performance.md.
    parser.add_argument("--set-clock", action="store_true", help="set each clock by the last machine's before the start. It needs root")
    # Lets the checkers allow for faults that a replay cannot make, such as a delay in the kernel. None by default, as
    # each can excuse a refusal or a fine. Give it only for a fault that you really made. See
    # journal/liveness-checks.md, "Making a real process late".
    parser.add_argument("--struck", action="append", default=[], metavar="FROM,TO,ACTION,TARGET",
                        help="for `judge`: a fault that was made from outside, between two Unix times, in the words of faults.csv")
    args = parser.parse_args()
    if args.verb == "judge":
        args.index = len(args.hosts) - 1
    if args.verb in ("ssh", "local"):
        return everywhere(args)
    if args.index not in range(len(args.hosts)):
        parser.error("--index must be a place in --hosts")
    return Run(args).judge() if args.verb == "judge" else Run(args).play()


if __name__ == "__main__":
    sys.exit(0 if main() else 1)

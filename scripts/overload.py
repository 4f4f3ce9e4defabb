#!/usr/bin/env python3
"""Take cores away from a replay for a while, give them back, and see whether the venue recovers by itself.

    scripts/overload.py target/release/quillmark --dir /dev/shm/overload

The defaults are the full size, which needs 32 cores and 128 GB. It prints a line every few slots, and then its findings.
It exits with 0 if no process died, no node outgrew its bound, no slot was refused once the venue had had its time to recover,
and the stock, the proofs and the nodes' health came back. It exits with 1 if not, and with 2 if the venue never opened.
`--keep 1` takes nothing away, and then no slot at all may be refused. It needs Linux.
"""
import argparse
import contextlib
import csv
import os
import random
import re
import shlex
import shutil
import statistics
import subprocess
import sys
import time
import tomllib
import urllib.request
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field
from pathlib import Path

SCRIPTS = Path(__file__).resolve().parent
NODES = [f"node{seat}" for seat in range(7)]
DIRECT = urllib.request.build_opener(urllib.request.ProxyHandler({}))
USUAL_BACKLOG = 5
GB = 2**30
JOB_LINE = re.compile(r"(started|ended|stalled) job=(\d+) task=(\w+)(?:.*members: \{(.*?)\})?(?:.* ms=(-?\d+))?(?: fault=(\w+))?")

Gauges = dict[str, float]


@dataclass
class Sample:
    """The venue at one seal."""

    slot: int
    stock: int
    backlog: int
    is_stocked: bool
    is_refusing: bool
    healthy_nodes: int


@dataclass
class Watch:
    """What was seen of a replay while it ran."""

    samples: list[Sample] = field(default_factory=list)
    peaks: dict[str, int] = field(default_factory=dict)
    bounds: dict[str, float] = field(default_factory=dict)
    most_reckoned: float = 0
    timed_out: bool = False


def members(host: int) -> dict[str, int]:
    """The replay's processes, by name."""
    found = {}
    for folder in Path("/proc").glob("[0-9]*"):
        with contextlib.suppress(OSError):
            if int((folder / "stat").read_text().rsplit(")", 1)[1].split()[1]) == host:
                found[(folder / "cmdline").read_text().rstrip("\0").rsplit("\0", 1)[-1]] = int(folder.name)
    return found


def confine(processes: list[int], cores: list[int]) -> None:
    """A thread may start another before it has been moved itself, so this goes on until none is left to move."""
    has_moved = True
    while has_moved:
        has_moved = False
        for process in processes:
            with contextlib.suppress(FileNotFoundError):
                for thread in map(int, os.listdir(f"/proc/{process}/task")):
                    with contextlib.suppress(ProcessLookupError):
                        if os.sched_getaffinity(thread) != set(cores):
                            os.sched_setaffinity(thread, cores)
                            has_moved = True


def memory(process: int, name: str) -> int:
    """VmRSS or VmHWM, in bytes. It is 0 for a process that has gone."""
    with contextlib.suppress(OSError, StopIteration):
        lines = Path(f"/proc/{process}/status").read_text().splitlines()
        return next(int(line.split()[1]) * 1024 for line in lines if line.startswith(name))
    return 0


def gauges(folder: Path) -> Gauges:
    """A server's gauges, or none if it does not answer."""
    with contextlib.suppress(OSError, KeyError):
        address = tomllib.loads((folder / "config.toml").read_text())["monitor"]
        with DIRECT.open(f"http://{address}/metrics", timeout=2) as answer:
            pairs = (line.rsplit(" ", 1) for line in answer.read().decode().splitlines() if line.startswith("quillmark_"))
            return {name.removeprefix("quillmark_"): float(value) for name, value in pairs}
    return {}


def processor_ticks() -> list[int]:
    """The whole machine's time so far: in programs, in the kernel, idle, and withheld by the host."""
    user, nice, system, idle, disk, hard, soft, stolen = map(int, Path("/proc/stat").read_text().split()[1:9])
    return [user + nice, system + hard + soft, idle + disk, stolen]


def print_jobs(log: Path, every: int) -> None:
    """One node's jobs, a line for so many of its runs. Times are medians, in seconds from the close before a job was opened."""
    print("runs: kind count/start/end, and the jobs that stalled, that failed, and that lacked a node")
    times: dict[int, dict[str, dict[str, list[int]]]] = defaultdict(lambda: defaultdict(lambda: defaultdict(list)))
    troubles: dict[int, list[int]] = defaultdict(lambda: [0, 0, 0])
    runs = 0
    for found in filter(None, map(JOB_LINE.search, log.read_text().splitlines())):
        event, _, task, crew, ms, fault = found.groups()
        runs += (event, task) == ("started", "Run")
        if runs:
            times[(runs - 1) // every][task][event].append(int(ms or 0))
            lacks_node = task == "MakeTape" and crew is not None and len(re.findall(r"\d", crew)) < len(NODES)
            for index, has_it in enumerate(("stalled" in event, fault == "Some", lacks_node)):
                troubles[(runs - 1) // every][index] += has_it
    for part, tasks in times.items():
        figures = (
            f"{task.removeprefix('Make')} {len(events['started'])}/"
            + "/".join(f"{statistics.median(events[event] or [0]) / 1000:.1f}" for event in ("started", "ended"))
            for task, events in sorted(tasks.items())
        )
        print(f"{part * every}:", *figures, *troubles[part])


def follow(replay: "subprocess.Popen[bytes]", args: argparse.Namespace) -> Watch:
    """Watches the replay to its end, and takes its cores away and gives them back on the way."""
    watch, give_up = Watch(), time.monotonic() + args.timeout
    cores = given = sorted(os.sched_getaffinity(0))
    ticks = processor_ticks()
    with ThreadPoolExecutor(len(NODES)) as pool:
        while replay.poll() is None and not watch.timed_out:
            time.sleep(0.5)
            watch.timed_out = time.monotonic() > give_up
            processes = members(replay.pid)
            nodes = dict(zip(NODES, pool.map(lambda name: gauges(args.dir / "venue/local" / name), NODES)))
            resident = {name: memory(processes[name], "VmRSS") for name in NODES if name in processes}
            for name, now in resident.items():
                watch.peaks[name] = max(watch.peaks.get(name, 0), now, memory(processes[name], "VmHWM"))
            watch.bounds |= {name: node["memory_bound_bytes"] for name, node in nodes.items() if "memory_bound_bytes" in node}
            most = {name: max(node.get(name, 0) for node in nodes.values()) for name in ("jobs", "memory_reckoned_bytes")}
            watch.most_reckoned = max(watch.most_reckoned, most["memory_reckoned_bytes"])

            latest = max(nodes.values(), key=lambda node: node.get("height", 0))
            slot = int(latest.get("next_seal", 0))
            wanted = cores[: max(1, round(len(cores) * args.keep))] if args.at <= slot < args.at + args.lasts else cores
            if wanted != given:
                confine([replay.pid, *processes.values()], given := wanted)
            last = watch.samples[-1].slot if watch.samples else 0
            if not last < slot <= args.slots:
                continue
            stock, backlog = int(latest["tapes"]), int(latest["backlog"])
            healthy = sum(node.get("healthy") == 1 for node in nodes.values())
            is_stocked = stock >= latest["tapes_wanted"] * 3 / 4
            watch.samples.append(Sample(slot, stock, backlog, is_stocked, latest["refusing"] == 1, healthy))
            if slot // args.every > last // args.every:
                sizes = f"{max(resident.values(), default=0) / GB:.1f} {most['memory_reckoned_bytes'] / GB:.1f}"
                earlier, ticks = ticks, processor_ticks()
                shares = (100 * (now - then) // max(1, sum(ticks) - sum(earlier)) for now, then in zip(ticks, earlier))
                print(slot, len(given), stock, backlog, int(most["jobs"]), healthy, sizes, "/".join(map(str, shares)), flush=True)
    return watch


def refused_slots(watch: Watch, record: Path) -> list[int]:
    """By the record. A replay that died left none, so then they are those that were seen."""
    if not (record / "slots.csv").exists():
        return [sample.slot for sample in watch.samples if sample.is_refusing]
    with (record / "slots.csv").open() as slots:
        return [int(row["slot"]) for row in csv.DictReader(slots) if row["verdict"] == "refused"]


def judge(watch: Watch, exit_code: int, args: argparse.Namespace) -> list[str]:
    """Prints the figures, and gives what went wrong."""
    faults, back = [], args.at + args.lasts
    if watch.timed_out:
        faults.append("the replay did not end in time")
    elif exit_code:
        log = (args.dir / "replay.log").read_text().splitlines()
        faults.append(next((line for line in log if "stopped by itself" in line), f"the replay exited with {exit_code}"))
    print("peak GB of each node:", *(f"{watch.peaks.get(name, 0) / GB:.1f}" for name in NODES))
    if watch.bounds:
        print(f"their bound: {min(watch.bounds.values()) / GB:.1f}, and the most that one reckoned: {watch.most_reckoned / GB:.1f}")
    faults += [f"{name} outgrew its bound" for name, bound in watch.bounds.items() if watch.peaks.get(name, 0) > bound]

    refused = refused_slots(watch, args.dir / "record")
    print(f"refused: {len(refused)}" + (f", from slot {refused[0]} to {refused[-1]}" if refused else ""))
    if late := [slot for slot in refused if args.keep == 1 or slot >= back + args.recovery]:
        faults.append(f"{len(late)} slots were refused with no excuse")
    for name, bad in (
        ("the stock", [it.slot for it in watch.samples if not it.is_stocked]),
        ("the proofs", [it.slot for it in watch.samples if it.backlog > USUAL_BACKLOG]),
        ("the nodes' health", [it.slot for it in watch.samples if it.healthy_nodes < len(NODES)]),
    ):
        if bad and bad[-1] == watch.samples[-1].slot:
            faults.append(f"{name} did not come back")
        else:
            print(f"{name}: " + (f"amiss in {len(bad)} slots, and back for good at slot {bad[-1] + 1}" if bad else "held"))
    return faults


def arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("program", type=Path)
    parser.add_argument("--dir", type=Path, required=True, help="a new folder, in which the workload, record and logs are left")
    parser.add_argument("--workload", default="--traders 40000 --rate 500 --reprice 1", help="options for workload.py")
    parser.add_argument("--replay", default="--stock 24", help="options for `quillmark replay`")
    parser.add_argument("--slots", type=int, default=260, help="the length of the run")
    parser.add_argument("--at", type=int, default=20, help="the slot in which the cores go")
    parser.add_argument("--lasts", type=int, default=60, help="for how many slots")
    parser.add_argument("--keep", type=float, default=0.5, help="the share of the cores that is left")
    parser.add_argument("--recovery", type=int, default=120, help="for how many slots after that refusals are excused")
    parser.add_argument("--every", type=int, default=10, help="slots from one line to the next")
    parser.add_argument("--timeout", type=float, default=780, help="seconds after which the replay is stopped")
    return parser.parse_args()


def main() -> int:
    args, seed = arguments(), random.randrange(2**31)
    args.dir.mkdir(parents=True)
    workload = ["--out", args.dir / "workload", "--slots", str(args.slots), "--seed", str(seed), *shlex.split(args.workload)]
    subprocess.run([sys.executable, SCRIPTS / "workload.py", *workload], check=True, stdout=subprocess.DEVNULL)
    command = [args.program, "replay", args.dir / "workload", "--record", args.dir / "record", "--dir", args.dir / "venue"]
    print(f"seed {seed}\nslot cores stock unproved jobs healthy GB reckoned programs/kernel/idle/withheld%")
    with (args.dir / "replay.log").open("w") as log:
        with_jobs = os.environ | {"QUILLMARK_LOG": "info,qm_node::jobs=debug"}
        replay = subprocess.Popen([*command, *shlex.split(args.replay)], stdout=log, stderr=log, env=with_jobs)
    try:
        watch = follow(replay, args)
    finally:
        # Its processes end with it.
        replay.kill()
        replay.wait()
        for data in args.dir.glob("venue/local/*/data"):
            shutil.rmtree(data, ignore_errors=True)
    if not watch.samples:
        print("the venue never opened:", (args.dir / "replay.log").read_text()[-600:])
        return 2
    print_jobs(args.dir / "venue/local/node0/log", 2 * args.every)
    faults = judge(watch, replay.returncode, args)
    print("FAILED: " + "; ".join(faults) if faults else "passed")
    return 1 if faults else 0


if __name__ == "__main__":
    sys.exit(main())

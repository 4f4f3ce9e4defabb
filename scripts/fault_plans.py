#!/usr/bin/env python3
"""Replay a named plan of faults on a small venue with own links, and judge its record with every checker.

    scripts/fault_plans.py target/release/quillmark mixed FOLDER

Each plan runs behind scripts/wan, and so needs root. It needs five idle cores, and seven in short slots.
It exits with 0 only if the replay and every checker do.
"""
import argparse
import os
import random
import signal
import subprocess
import sys
import time
from dataclasses import dataclass, field
from pathlib import Path

SCRIPTS = Path(__file__).resolve().parent
Fault = tuple[int, str, str, int]


@dataclass
class Stall:
    """The processes whose names begin so are frozen for `seconds`, again and again, with a rest drawn from `rests`."""
    name: str
    seconds: float
    rests: tuple[float, float]


LATE_CROWD = Stall("traders", 0.22, (2, 5))


@dataclass
class Plan:
    about: str
    slots: int
    faults: list[Fault] = field(default_factory=list)
    slot_ms: int = 1000
    workload: str = ""
    replay: str = ""
    stall: Stall | None = None


def at_once(slot: int, action: str, nodes: list[int], slots: int) -> list[Fault]:
    return [(slot, action, f"node{node}", slots) for node in nodes]


MIXED = [(5, "pause", "node1", 3), (10, "kill", "node2", 5), (11, "partition", "node4", 4), (12, "kill", "relay0", 4),
         (20, "kill", "validator0", 4), (26, "partition", "node5", 6), (27, "pause", "node2", 3), (29, "pause", "relay1", 3),
         (38, "wipe", "node0", 2), (44, "wipe", "validator2", 3), *at_once(62, "kill", [3, 4], 9), *at_once(62, "pause", [5, 6], 9)]
SHORT = [(10, "pause", "node1", 7), (25, "kill", "node2", 10), (27, "partition", "node4", 8), (30, "kill", "relay0", 10),
         (55, "kill", "validator0", 10), (70, "lag:150", "node5", 20), (72, "pause", "node6", 2), (78, "pause", "node6", 1),
         (84, "pause", "relay1", 6), (105, "wipe", "node0", 4), (110, "drag:300", "node3", 20), (135, "partition", "validator2", 10)]
LIARS = [(8, "lie", "node1", 3), (30, "equivocate", "node5", 3)]
PLANS = {
    "mixed": Plan("every kind of server fails, a node is wiped, and three nodes are later left alone", 90, MIXED),
    "short": Plan("slots of 400 ms, with no more than is tolerated", 180, SHORT, 400, replay="--fault-phase 95"),
    "short-three": Plan("slots of 400 ms, and three nodes alone", 130, at_once(30, "kill", [0, 2], 22) + at_once(30, "pause", [3, 6], 22), 400),
    "liars": Plan("a wrong share and two receipts, from just before a close, when runs start early", 55, LIARS, replay="--fault-phase 95"),
    "short-liars": Plan("a lie in a making and one in a run, in slots of 400 ms beside a late crowd", 150,
                        [(15, "lie_tape", "node3", 8), (70, "lie", "node6", 5)], 400, replay="--fault-phase 95", stall=LATE_CROWD),
    "two-down": Plan("two nodes are dead until they are fined, with a validator and a relay", 80,
                     [*at_once(8, "kill", [1, 5], 62), (8, "kill", "validator1", 62), (8, "kill", "relay0", 62)]),
    "three-alone": Plan("a node is wiped beside a slow one, and those two must later trade with one more", 110,
                        [(5, "drag:450", "node1", 25), (20, "wipe", "node0", 2), *at_once(72, "kill", [3, 4, 5, 6], 20)], replay="--stock 40"),
    "stall": Plan("with the default stock, one node and then all stall for eight slots. Three are later alone for forty", 115,
                  [(5, "pause", "node1", 8), *at_once(25, "pause", list(range(7)), 8), *at_once(72, "kill", [3, 4, 5, 6], 40)],
                  replay="--stock 120"),
    "late-crowd": Plan("all traders stall again and again, with panels and rotations, while two nodes fail", 70,
                       [(15, "kill", "node2", 6), (16, "pause", "node6", 3), (40, "wipe", "node4", 2)],
                       workload="--makers 6 --assets 4 --panel 2", replay="--rotation 25 --stock 24", stall=LATE_CROWD),
    "slow-validator": Plan("one validator is frozen for half of the time, and each of the others then fails", 70,
                           [(25, "kill", "validator3", 8), (42, "pause", "validator0", 4), (55, "wipe", "validator2", 2)],
                           stall=Stall("validator1", 0.06, (0.03, 0.09))),
    "busy": Plan("no fault. Give `idle`'s folder as --same-traffic", 25),
    "idle": Plan("no fault, and no order", 25, workload="--rate 0"),
}


def processes(folder: Path, name: str) -> list[int]:
    """The replay's own, which have its folder in their command lines."""
    found = []
    for process in Path("/proc").glob("[0-9]*"):
        try:
            words = (process / "cmdline").read_text().split("\0")
        except OSError:
            continue
        if words[1:2] == ["perform"] and Path(words[2]).is_relative_to(folder) and words[3].startswith(name):
            found.append(int(process.name))
    return found


def torment(replay: subprocess.Popen[bytes], folder: Path, stall: Stall, dice: random.Random) -> int:
    stalls, victims = 0, list[int]()
    while replay.poll() is None:
        time.sleep(dice.uniform(*stall.rests))
        victims = victims or processes(folder, stall.name)
        try:
            for process in victims:
                os.kill(process, signal.SIGSTOP)
            time.sleep(stall.seconds)
            for process in victims:
                os.kill(process, signal.SIGCONT)
            stalls += bool(victims)
        except ProcessLookupError:
            break
    return stalls


def ticks() -> tuple[int, int]:
    """The idle ones and all, on the cores that this may use."""
    own = {f"cpu{core}" for core in os.sched_getaffinity(0)}
    rows = [list(map(int, line.split()[1:9])) for line in Path("/proc/stat").read_text().splitlines() if line.split()[0] in own]
    return sum(row[3] + row[4] for row in rows), sum(map(sum, rows))


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter,
                                     epilog="\n".join(f"{name:12} {plan.about}" for name, plan in PLANS.items()))
    parser.add_argument("program", type=lambda path: Path(path).resolve())
    parser.add_argument("plan", choices=PLANS, metavar="PLAN")
    parser.add_argument("folder", type=lambda path: Path(path).resolve(), help="a new one, for the workload, the logs and the record")
    parser.add_argument("--traders", type=int, default=100)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--same-traffic", type=Path, metavar="FOLDER", help="that of an idle run")
    args = parser.parse_args()
    plan, work, record, homes = PLANS[args.plan], args.folder / "workload", args.folder / "record", args.folder / "homes"
    subprocess.run([SCRIPTS / "workload.py", "--out", work, *f"--traders {args.traders} --makers 4 --assets 2 --rate 8 --reprice 1 --slots {plan.slots} "
                    f"--seed {args.seed} {plan.workload}".split()], check=True)
    (work / "faults.csv").write_text("slot,action,target,slots\n" + "".join(",".join(map(str, row)) + "\n" for row in plan.faults))

    before = ticks()
    replay = subprocess.Popen([SCRIPTS / "wan", "20", "timeout", "600", args.program, "replay", work, "--record", record, "--dir", homes,
                               *f"--own-connections --peak 8 --slot-ms {plan.slot_ms} {plan.replay}".split()])
    if plan.stall:
        stalls = torment(replay, homes, plan.stall, random.Random(args.seed))
        print(f"the processes of {plan.stall.name} were stalled {stalls} times")
        assert stalls or replay.wait(), "no such process was found"
    codes = {"replay": replay.wait()}
    idle, whole = (after - earlier for after, earlier in zip(ticks(), before, strict=True))
    print(f"the cores were {idle / whole:.0%} idle", flush=True)
    traffic = ["--same-traffic", args.same_traffic / "record"] if args.same_traffic else []
    codes["check"] = subprocess.run([SCRIPTS / "check.py", work, record, *traffic], check=False).returncode
    codes["check_faults"] = subprocess.run([SCRIPTS / "check_faults.py", work, record, "--program", args.program], check=False).returncode
    codes["audit"] = subprocess.run([args.program, "audit", record], check=False).returncode
    print("FAIL" if any(codes.values()) else "PASS", args.plan, codes)
    return int(any(codes.values()))


if __name__ == "__main__":
    sys.exit(main())

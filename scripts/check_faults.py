#!/usr/bin/env python3
"""Hold a record against the promises about faults that check.py leaves out, or waives when many servers are struck.

Faults that were made from outside, on real machines, are added to the workload's faults.csv after the run: each as the
kill, wipe or partition that it amounts to, over the slots that it touched. Run check.py on the same two folders.
"""
import argparse
import json
import random
import subprocess
import sys
import tempfile
from collections import Counter, defaultdict
from pathlib import Path

from check import OFFENCE_OF, broken, expect, grouped, read

# A server that is back may count as out for this many slots more.
RECOVERY = 5
# A node must be back in the crew, and the whole venue back at work, within this many.
RETURN = 30
EVIDENCE_BYTES = 1_000_000


def struck(faults, slots, bond_lost):
    """slot -> the servers that are at fault, ejected, or only just back."""
    out = defaultdict(set)
    for fault in faults:
        end = slots if fault.target in bond_lost else fault.slot + fault.slots + RECOVERY
        # A fault also catches the slot before it in mid-run.
        for slot in range(fault.slot - 1, end):
            out[slot].add(fault.target)
    return out


def count(servers, role):
    return sum(server.startswith(role) for server in servers)


def outages(out):
    """The slots in which traders have no ledger to reach, and the docs promise no answer."""
    return {slot for slot, servers in out.items() if count(servers, "validator") > 1 or count(servers, "relay") > 1}


def check_orders(run, outcomes, dark):
    bound = (run["deadline_slots"] + 2) * run["slot_ms"]
    for row in outcomes:
        who = f"slot {row.slot}, trader {row.trader}"
        expect(row.receipts < 3 or row.status != "missed", f"{who}: placed, and then left out of its slot")
        excused = next(n for n in range(len(dark) + 1) if row.slot + n not in dark)
        expect(row.wait_ms <= bound + excused * run["slot_ms"], f"{who}: the outcome took {row.wait_ms} ms")


def check_refusals(slots, out, dark):
    """Two nodes, a validator and a relay may be out at no cost. After worse, trading must start again, and sooner than check.py asks."""
    worse = dark | {slot for slot, servers in out.items() if count(servers, "node") > 2}
    for row in slots:
        is_excused = any(row.slot - n in worse for n in range(RECOVERY + 1))
        expect(row.verdict == "result" or is_excused, f"slot {row.slot}: refused, with only {sorted(out[row.slot])} out")


def check_returns(faults, traffic, out, slots):
    """A node that is in a run sends megabytes, and one that only signs receipts does not."""
    sent = {(row.process, row.slot): row.bytes_out for row in traffic if row.process.startswith("node")}
    working = sorted(sent.values())[len(sent) * 9 // 10] / 10
    for fault in faults:
        back = fault.slot + fault.slots
        if fault.target.startswith("node") and back + RETURN <= slots and fault.target not in out[slots - 1]:
            is_back = any(sent[fault.target, slot] > working for slot in range(back, back + RETURN))
            expect(is_back, f"{fault.target}: not at work {RETURN} slots after slot {back}")


def check_evidence(program, record, slashings):
    """Each file must convict its own node as it is, and nobody with any one bit changed."""
    def verdict(path):
        done = subprocess.run([program, "verify", path, "--genesis", record / "genesis.json"], capture_output=True, text=True, check=False)
        return done.stdout if done.returncode == 0 else None

    rng = random.Random(0)
    for row in slashings:
        whole = (record / row.evidence).read_bytes()
        expect(len(whole) < EVIDENCE_BYTES, f"{row.evidence}: {len(whole)} bytes")
        expect((verdict(record / row.evidence) or "").startswith(row.node), f"{row.evidence}: does not verify against {row.node}")
        for place in rng.sample(range(len(whole)), 20):
            with tempfile.NamedTemporaryFile() as altered:
                altered.write(whole[:place] + bytes([whole[place] ^ 1]) + whole[place + 1:])
                altered.flush()
                expect(verdict(altered.name) is None, f"{row.evidence}: verifies with byte {place} changed")


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("workload", type=Path)
    parser.add_argument("record", type=Path)
    parser.add_argument("--program", default="target/release/quillmark", help="what verifies evidence")
    args = parser.parse_args()
    run = json.loads((args.record / "run.json").read_text())
    faults = [row._replace(target=each) for row in read(args.workload / "faults.csv") for each in row.target.split("+")]
    slots, outcomes, slashings, traffic = (read(args.record / f"{name}.csv")
                                           for name in ("slots", "outcomes", "slashings", "traffic"))

    lost = {node: sum(row.amount for row in rows) for node, rows in grouped(slashings, lambda row: row.node).items()}
    for node, amount in lost.items():
        expect(amount <= run["bond"], f"{node}: lost more than its bond")
    criminals = {fault.target for fault in faults if fault.action in OFFENCE_OF}
    out = struck(faults, len(slots), criminals)
    dark = outages(out)
    check_orders(run, outcomes, dark)
    check_refusals(slots, out, dark)
    check_returns(faults, traffic, out, len(slots))
    check_evidence(args.program, args.record, slashings)

    for complaint in broken[:20]:
        print("BROKEN", complaint)
    print(json.dumps({
        "broken": len(broken),
        "max_ms_outside_outages": max((row.wait_ms for row in outcomes if row.slot not in dark), default=None),
        "answered_unplaced": sum(row.receipts < 3 and row.status not in ("missed", "refused", "cover") for row in outcomes),
        "slashed": Counter(f"{row.node} {row.offence}" for row in slashings),
    }))
    sys.exit(1 if broken else 0)


if __name__ == "__main__":
    main()

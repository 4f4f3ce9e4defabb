#!/usr/bin/env python3
"""Times the machines' part of replacing a lost validator, from copying the ledger to the successor's first proved slot.

    scripts/succession/lost_validator.py target/release/quillmark

Every server runs on this machine, on the ports from 21000 to 21100. The usual size wants 32 cores and 80 GB. Afterwards the
last resort reads every balance, and each must be what it was.
"""

import argparse
import csv
import json
import math
import shutil
import tempfile
import time
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

from parties import NODES, VALIDATORS, Site, at_once, until

STAYING = VALIDATORS[:3]
TRADERS_A_RELAY = 8192


@contextmanager
def timed(step: str) -> Iterator[None]:
    began = time.monotonic()
    yield
    print(f"{time.monotonic() - began:6.1f} s  {step}", flush=True)


def await_proved_deposit(site: Site, lots: int, seconds: int) -> None:
    """No daemon runs, so it takes a transfer to have a slot run. That costs as much as any other slot."""

    def is_proved() -> bool:
        time.sleep(1)
        status = site.json("status")
        return status.get("transfers_waiting") == 0 and status["backlog"] == 0

    until("a block", lambda: site.json("status").get("height"))
    site.run(f"custodian custodian --no-wait deposit trader0 {lots} BOLT --reference wire-{lots}")
    until("a proved slot", is_proved, seconds)


def rehearse(site: Site, args: argparse.Namespace) -> None:
    symbols = ["ACME", "BOLT", *[f"S{i}" for i in range(args.assets - 2)]]
    tables = f"[capacity]\ntraders = {args.traders}\nmakers = {args.makers}\npeak = {args.peak}\n"
    relays = [f"relay{i}" for i in range(max(2, math.ceil(args.traders / TRADERS_A_RELAY)))]
    description = site.describe(symbols, f"{tables}[terms]\nslot_ms = {args.slot_ms}\n", relays)
    accounts = [(role, f"{role}{i}") for role, count in [("trader", args.traders), ("maker", args.makers)] for i in range(count)]
    with timed("(before) the accounts' keys"):
        at_once(lambda account: site.run("keygen {} accounts/{}".format(*account)), accounts)
    held, listed = {}, ""
    for i, (role, name) in enumerate(accounts):
        symbol = symbols[i % args.assets]
        held[name, "cash"], held[name, symbol] = f"{1000 + i}.00", str(1 + i % 97)
        listed += f'[[{role}s]]\nkeys = "accounts/{name}/public.json"\n'
        listed += f'balances = {{ cash = "{held[name, "cash"]}", {symbol} = "{held[name, symbol]}" }}\n'
    with timed("(before) genesis"):
        site.found(f"{description}stock_slots = 6\n{listed}")
    shutil.copy(site.root / "genesis.json", site.root / "accounts/trader1")
    with timed("(before) the old venue's first proved slot"):
        site.start(*NODES, *VALIDATORS, *relays)
        await_proved_deposit(site, 3, args.patience)
    site.stop(*NODES)
    site.stop(*site.running)
    shutil.rmtree(site.root / "validator3")
    site.keygen("validator", "validator4")

    with timed("in all"):
        with timed("the copies, and estate"):
            copies = site.write_estate(STAYING)
        with timed("genesis"):
            stock = f"stock_slots = {args.stock}\n" if args.stock else ""
            site.make_successor(description.replace("validator3", "validator4") + stock, NODES, copies)
        others = [*NODES, *relays, "custodian", "prices", "accounts/trader1"]
        with timed("succeed --check"):
            at_once(lambda name: site.run(f"succeed {name} --genesis next.json --check " + copies * (name in STAYING)), STAYING + others)
        with timed("the validators' succeed"):
            at_once(lambda name: site.write(f"{name}.says", site.run(f"succeed {name} --genesis next.json {copies}")), STAYING)
        with timed("the others' succeed"):
            endorsements = " ".join(f"{name}.says" for name in STAYING)
            at_once(lambda name: site.run(f"succeed {name} --genesis next.json --endorsement {endorsements}"), others)
        for name in [".", "validator4"]:
            shutil.copy(site.root / "next.json", site.root / name / "genesis.json")
        with timed("from the start, through the opening stock, to the first proved slot"):
            site.start(*NODES, *STAYING, "validator4", *relays)
            await_proved_deposit(site, 4, args.patience)
    assert site.json("status")["slots_decided"] > json.loads(site.read("estate.json"))["end"]["next_seal"]
    site.stop(*NODES)
    site.stop(*site.running)

    copies = " ".join(f"--ledger {name}/data" for name in [*STAYING, "validator4"])
    site.write("request", site.run(f"last-resort request custodian {copies}"))
    at_once(lambda name: site.run(f"last-resort share {name} request --out {name}.share {copies}"), NODES[:3])
    table = site.run(f"last-resort balances custodian node0.share node1.share node2.share {copies}")
    found = {(row["account"], row["holding"]): row["amount"] for row in csv.DictReader(table.splitlines())}
    assert found == held | {("trader0", "BOLT"): "7"}, "a balance has changed"
    print(f"all {len(found)} balances are right")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("program", type=Path)
    for name, usual in {"traders": 40_000, "makers": 120, "assets": 32, "peak": 500, "slot-ms": 1000}.items():
        parser.add_argument(f"--{name}", type=int, default=usual)
    parser.add_argument("--stock", type=int, help="the successor's stock_slots, if not the usual")
    parser.add_argument("--patience", type=int, default=300, help="how many seconds a venue gets to prove a slot")
    args = parser.parse_args()
    with tempfile.TemporaryDirectory(prefix="quillmark-lost-validator-") as place:
        site = Site(args.program, Path(place), 21000)
        try:
            rehearse(site, args)
        except TimeoutError:
            print(site.attempt("status").stdout)
            raise
        finally:
            site.stop(*site.running, kill=True)


if __name__ == "__main__":
    main()

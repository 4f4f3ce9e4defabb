#!/usr/bin/env python3
"""Upgrades a venue of format 1 by docs/succession.md, on real processes, and checks all that must carry on.

    scripts/succession/upgrade.py target/release/quillmark target/dist/quillmark-1

The old venue is taken over twice, from copies of its folders:

dead  `succeed` is first killed before each of its changes to the disk, for each role, and then repeated. The successor
      runs with two nodes dead. This needs `strace`.
liar  A node lies in the successor's first slot. Then every process is killed, and a validator and two daemons' records are
      lost. A second successor takes over.

It takes about a quarter of an hour on four cores, and the ports from 21000 to 22100.
"""

import argparse
import itertools
import json
import os
import re
import shutil
import signal
import subprocess
import tempfile
import time
from decimal import Decimal
from pathlib import Path
from typing import Any

from parties import NODES, RELAYS, VALIDATORS, Site, at_once, say, until

TRADERS = ["alice", "bob", "carol", "dave"]
DAEMONS = [*TRADERS, "maker"]
AUDITOR = "audit --follow custodian/audit --genesis genesis.json"
TABLES = """
[capacity]
traders = 200
makers = 2
peak = 2

[terms]
slot_ms = 2000
stock_slots = 3
floor_traders = 2
tolerance_slots = 10
floor_notice_slots = 2
"""
ACCOUNTS = """
[[traders]]
keys = "alice/public.json"
balances = { cash = "314159.26", BOLT = "77" }

[[traders]]
keys = "bob/public.json"
balances = { cash = "2718.28", ACME = "1001" }

[[makers]]
keys = "maker/public.json"
balances = { cash = "90000000.01", ACME = "123456", BOLT = "65432" }
"""
OWED = "maker0 100 BOLT"
OF_AN_ENDING = ["state", "reason", "price", "reference", "try_slot", "side", "size", "symbol"]
OF_A_FILL = ["slot", "symbol", "side", "orders", "lots", "price", "void"]


def fill(site: Site, trader: str, id: str, terms: str) -> dict[str, Any]:
    command = f"order {terms} --id {id} --retry-slots 20 --daemon {trader}"
    until(f"{id} to fill", lambda: site.attempt(command).returncode == 0)
    return {"trader": trader, **next(order for order in site.json(f"history --daemon {trader}") if order["id"] == id)}


def holdings(site: Site, daemon: str) -> dict[str, Decimal]:
    """Empty until the daemon knows them all."""
    shown = site.json(f"balances --daemon {daemon}")
    amounts = {"cash": shown.get("cash"), "CORK": 0, **shown.get("lots", {})}
    return {} if None in amounts.values() else {holding: Decimal(amount) for holding, amount in amounts.items()}


def fill_after_a_backup(site: Site, trader: str, id: str, terms: str) -> dict[str, Any]:
    """Leaves in `backup` the trader's data from when the order had no outcome."""
    words = [str(site.program), *f"order {terms} --id {id} --retry-slots 20 --json --daemon {trader}".split()]
    with subprocess.Popen(words, cwd=site.root, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL) as order:
        assert order.stdout and json.loads(order.stdout.readline())["state"] == "queued"
        site.running[trader].send_signal(signal.SIGSTOP)
        os.waitpid(site.running[trader].pid, os.WUNTRACED)
        shutil.copytree(site.root / trader / "data", site.root / "backup")
        site.running[trader].send_signal(signal.SIGCONT)
        order.communicate()
    return fill(site, trader, id, terms)


def restore(site: Site, trader: str) -> None:
    shutil.rmtree(site.root / trader / "data")
    (site.root / "backup").rename(site.root / trader / "data")


def found(site: Site, tables: str = TABLES) -> None:
    description = site.describe(["ACME", "BOLT"], tables) + ACCOUNTS
    site.keygen("archive", "archive")
    site.keygen("trader", *TRADERS)
    site.keygen("maker", "maker")
    site.found(description)
    site.write("maker/rules.toml", '[[rule]]\nsymbol = "ACME"\nspread_bps = 5\nfills = [2, 1, 0, 0]\n')
    (site.root / "custodian/audit").mkdir()
    at_once(lambda name: site.run(f"node {name} --self-test"), NODES)


def trade(site: Site) -> list[dict[str, Any]]:
    """Leaves instruction 6 owed, and in `backup` a copy of bob's data that lacks a fill. Gives the orders."""
    site.start("auditor", command=AUDITOR)
    until("a block", lambda: site.json("status").get("height"))
    has_names = json.loads(site.read("genesis.json")).get("format", 1) > 3
    deposits = ["trader2 12.34 cash", "trader3 9.99 cash", "trader1 5 BOLT", "trader0 9 ACME"]
    deposits = [it + f" --reference wire-{nth}" * has_names for nth, it in enumerate(deposits)]
    for instruction in ["admit carol/public.json", "admit dave/public.json", *[f"deposit {it}" for it in deposits]]:
        site.run(f"custodian custodian --no-wait {instruction}")
    site.write("owed-consent", site.run("consent maker withdraw 100 BOLT"))
    site.run(f"custodian custodian --no-wait withdraw {OWED} --consent owed-consent")
    site.start("carol", "dave")
    orders = [fill(site, "alice", "alice-1", "buy 250 ACME --limit 101"), fill(site, "bob", "bob-0", "sell 15 ACME --limit 99")]
    return [*orders, fill_after_a_backup(site, "bob", "bob-missed", "sell 7 ACME --limit 99")]


def write_expected(site: Site, orders: list[dict[str, Any]]) -> None:
    held = at_once(lambda name: {"folder": name, **until("balances", lambda: holdings(site, name))}, DAEMONS)
    expected = {"orders": orders, "balances": dict(zip(DAEMONS, held)), "maker_fills": site.json("history --daemon maker")}
    site.write("expected.json", json.dumps(expected, default=str))


def live(site: Site) -> None:
    """Leaves a stopped venue that owes instruction 6, and in which bob's daemon has missed a fill."""
    found(site)
    site.start(*NODES, *VALIDATORS, *RELAYS, "archive", "prices", "alice", "bob", "maker")
    write_expected(site, trade(site))

    def has_stopped() -> bool:
        status = site.json("status")
        return status["floor"] == 200 and not status["backlog"] and "SlotsRefused" in str(status["alarms"])

    site.run("custodian custodian floor 200")
    until("slots to be refused", has_stopped)
    time.sleep(5)  # For the custodian's auditor.
    site.stop(*NODES)
    site.stop(*VALIDATORS)
    site.stop(*site.running)
    restore(site, "bob")


def stable_part(path: Path) -> bytes:
    """The rest of a daemon's `brakes` is drawn, or counts its writes."""
    if path.name != "brakes":
        return path.read_bytes()
    brakes = json.loads(path.read_bytes())["kept"]
    return json.dumps([brakes[key] for key in ("held", "first_sent", "revocations", "stops", "bounds")]).encode()


def files(folder: Path) -> dict[Path, bytes]:
    """A daemon's own files have random bytes, and so has a note of when a folder was stamped."""
    paths = [path for path in folder.rglob("*") if not path.name.endswith(".unfinished")]
    is_daemon = (folder / "data/records").exists()
    varies = {path for path in paths if path.is_dir() or path.name == "stamped" or (is_daemon and "data" in path.parts)}
    return {path.relative_to(folder): b"" if path in varies else stable_part(path) for path in paths}


def kill_at_each_step(site: Site, name: str, flags: str) -> None:
    """Each kill is on a fresh copy of the folder. One of those takes the folder's place, and so is put to use."""
    original, config = site.root / name, site.read(f"{name}/config.toml")

    def run(copy: Path, *wrapper: str) -> subprocess.CompletedProcess[str]:
        shutil.copytree(original, copy, ignore=shutil.ignore_patterns("proof-*", "tape-*", "sheet-*"))
        # The command holds the party's port, which the copies cannot share.
        (copy / "config.toml").write_text('listen = "127.0.0.1:0"\n' + re.sub(r"(?m)^listen.*", "", config))
        words = [*wrapper, str(site.program), "succeed", copy.name, *flags.split()]
        return subprocess.run(words, cwd=site.root, capture_output=True, text=True, check=False)

    def kill_at_each(call: str) -> list[Path]:
        repeated: list[Path] = []
        while True:
            copy, when = site.root / f"{name}.copy-{call}-{len(repeated)}", len(repeated) + 1
            killed = run(copy, "strace", "-o", os.devnull, "-e", f"trace={call}", "-e", f"inject={call}:signal=KILL:when={when}")
            if killed.returncode == 0:
                return repeated
            assert killed.returncode in (-signal.SIGKILL, 128 + signal.SIGKILL) and not killed.stdout, killed
            repeat = site.attempt(f"succeed {copy.name} {flags}")
            assert (repeat.returncode, repeat.stdout) == (0, whole.stdout) and "lack slots" not in repeat.stderr, repeat
            assert files(copy) == left, f"{copy}: {[path for path, _ in files(copy).items() ^ left.items()]}"
            repeated.append(copy)

    whole = run(site.root / f"{name}.copy-whole")
    assert whole.returncode == 0, whole.stderr
    left = files(site.root / f"{name}.copy-whole")
    copies = list(itertools.chain(*at_once(kill_at_each, ["mkdir", "unlink", "rename", "fsync", "fdatasync"])))
    shutil.rmtree(original)
    copies[len(copies) * 3 // 4].rename(original)
    site.write(f"{name}/config.toml", config)
    at_once(shutil.rmtree, site.root.glob(f"{name}.copy-*"))
    say(f"{name}'s succeed was killed at {len(copies)} steps, and each repeat left the same files")


class Lineage:
    """A venue and its successors, with what its users must see."""

    def __init__(self, site: Site) -> None:
        self.site, expected = site, json.loads(site.read("expected.json"))
        self.orders, self.maker_fills = expected["orders"], expected["maker_fills"]
        balances = {"dave": {"cash": "9.99"}} | {it["folder"]: it for it in expected["balances"].values()}
        self.held = {name: {it: Decimal(own.get(it, 0)) for it in ["cash", "ACME", "BOLT", "CORK"]} for name, own in balances.items()}
        self.description = site.read("venue.toml").split("[[traders]]")[0].replace('"BOLT"]', '"BOLT", "CORK"]')
        for term, value in {"traders": 260, "slot_ms": 2000, "stock_slots": 5, "tolerance_slots": 10}.items():
            self.description = re.sub(rf"(?m)^{term} = \d+", f"{term} = {value}", self.description)
        # The floor was raised only to stop trading.
        self.description = 'accept_weaker = ["floor_traders"]\n' + self.description
        self.nodes, self.validators = re.findall(r'"(node\d)/', self.description), list(VALIDATORS)

    def succeed(self, old_program: Path, kills: bool = False) -> None:
        site = self.site
        staying = [name for name in self.validators if (site.root / name / "genesis.json").exists()]
        copies = Site(old_program, site.root, 0).write_estate(staying)
        site.make_successor(self.description, self.nodes, copies)
        others = [*self.nodes, *RELAYS, "archive", "custodian", "prices", *DAEMONS]
        at_once(lambda name: site.run(f"succeed {name} --genesis next.json --check"), others)

        def move(name: str) -> None:
            flags = "--genesis next.json "
            flags += copies if name in staying else "--endorsement " + " ".join(f"{it}.says" for it in staying[:3])
            flags += f" --ledger archive {copies}" * (name in DAEMONS)
            if kills and name in ["validator0", "node1", "relay0", "archive", "custodian", "prices", "bob", "maker"]:
                kill_at_each_step(site, name, flags)
            done = site.attempt(f"succeed {name} {flags}")
            assert done.returncode == 0 and "lack slots" not in done.stderr, done
            site.write(f"{name}.says", done.stdout)

        at_once(move, staying)
        at_once(move, others)
        for name in {".", *self.validators} - set(staying):
            shutil.copy(site.root / "next.json", site.root / name / "genesis.json")
        say("every folder has moved")

    def open(self, liar: str = "") -> None:
        at_once(lambda name: self.site.run(f"node {name} --self-test"), self.nodes)
        for name in [*self.nodes, *self.validators, *RELAYS, "archive", "prices", *DAEMONS]:
            self.site.start(name, command=f"lie {name}" * (name == liar))
        self.site.start("auditor", command=AUDITOR)
        first = json.loads(self.site.read("estate.json"))["end"]["next_seal"]
        until("the first slot", lambda: self.site.json("status").get("slots_decided", 0) > first)
        self.site.run("rule reset --daemon maker")
        if liar:
            inherited = len(json.loads(self.site.read("estate.json"))["penalties"])
            slashings = until("a slashing", lambda: self.site.json("audit show custodian/audit")["slashings"][inherited:])
            assert [(it["node"].replace(" ", ""), it["slot"] <= first + 1) for it in slashings] == [(liar, True)], slashings
            say(f"{liar} lied in the first slot, and lost its bond")

    def note(self, order: dict[str, Any]) -> None:
        self.orders.append(order)
        for name, sign in [(order["trader"], 1), ("maker", -1)]:
            self.held[name]["ACME"] += sign * order["size"]
            self.held[name]["cash"] -= sign * order["size"] * Decimal(order["price"])

    def check(self, id: str) -> None:
        site = self.site
        for order in self.orders:
            history = site.json(f"history --daemon {order['trader']}")
            shown = [it for it in history if it["id"] == order["id"] or it["id"].startswith(f"found:{order['try_slot']}:")]
            assert [[it[key] for key in OF_AN_ENDING] for it in shown] == [[order[key] for key in OF_AN_ENDING]], (order, history)
            site.attempt("order {side} {size} {symbol} --limit {limit} --id {id} --daemon {trader}".format(**order))
        fills = [[it[key] for key in OF_A_FILL] for it in site.json("history --daemon maker")]
        assert all(fills.count([it[key] for key in OF_A_FILL]) == 1 for it in self.maker_fills), (self.maker_fills, fills)
        self.note(fill(site, "bob", id, "buy 3 ACME --limit 101"))
        at_once(lambda name: until(f"{name} to hold {self.held[name]}", lambda: holdings(site, name) == self.held[name]), DAEMONS)
        say("each old order has its ending and trades no more, the maker has its fills, an order fills, and every balance is right")

    def pay(self) -> None:
        commands = ["voucher 6", "voucher 6"]
        if (self.site.root / "owed-consent").exists():
            commands[0] = f"withdraw {OWED} --consent owed-consent"
        first, again = (self.site.run(f"custodian custodian {command}") for command in commands)
        self.site.write("voucher.json", first)
        checked = json.loads(self.site.run("voucher voucher.json"))
        assert first == again and " ".join(checked[key] for key in ["account", "amount", "holding"]) == OWED, (first, again)
        say("the withdrawal that was owed has one voucher")

    def audit(self, unproved: list[int], flags: str = "") -> None:
        """Only the results that a successor's founders accepted may be left uncovered."""
        self.site.stop(*DAEMONS)
        until("the last proofs", lambda: self.site.json("status")["backlog"] == 0)
        report, uncovered, venues = self.site.json(f"audit archive --genesis genesis.json {flags}"), set[int](), 0
        assert report["passes"] or unproved, report
        while report:
            assert {finding["kind"] for finding in report["findings"]} <= {"unproved", "unreleased", "proof_missing", "gap"}, report
            uncovered |= {slot for first, last in report["uncovered"] for slot in range(first, last + 1)}
            earlier, venues = report.get("predecessor"), venues + 1
            while earlier and str(earlier["estate"]).endswith("never started"):
                earlier = earlier["predecessor"]
            assert not earlier or (earlier["estate"] and earlier["audit"]), earlier
            report = earlier and earlier["audit"]
        assert uncovered == set(unproved), (uncovered, unproved)
        say(f"the audit covers {venues} venues, but for the results that were accepted unproved: {unproved}")


def dead(lineage: Lineage, pinned: Path) -> None:
    lineage.nodes = [name for name in lineage.nodes if name not in ("node0", "node3")]
    lineage.succeed(pinned, kills=True)
    lineage.open()
    lineage.check("bob-2")
    lineage.pay()
    lineage.audit([])


def liar(lineage: Lineage, pinned: Path) -> None:
    site = lineage.site
    lineage.succeed(pinned)
    lineage.open(liar="node1")
    lineage.check("bob-2")
    lineage.pay()
    site.run("audit archive --genesis genesis.json")

    lineage.note(fill_after_a_backup(site, "bob", "bob-missed-again", "buy 2 ACME --limit 101"))
    lineage.maker_fills = site.json("history --daemon maker")
    until("a result that lacks its proof", lambda: site.json("status")["backlog"])
    site.stop(*lineage.validators, kill=True)
    time.sleep(8)  # For the archive to store what it has heard.
    site.stop(*site.running, kill=True)
    restore(site, "bob")
    for lost in ["alice/data", "maker/data", "validator3"]:
        shutil.rmtree(site.root / lost)
    for role, names, old, new in [("validator", lineage.validators, "validator3", "validator4"), ("node", lineage.nodes, "node1", "node8")]:
        site.keygen(role, new)
        names.remove(old)
        lineage.description = lineage.description.replace(f"{old}/", f"{new}/")
    lineage.validators.append("validator4")
    lineage.succeed(site.program)
    shutil.copy(site.root / "genesis.json", site.root / "node8")
    lineage.nodes.append("node8")
    lineage.open()
    lineage.check("bob-3")
    lineage.audit([result["slot"] for result in json.loads(site.read("estate.json"))["unfinished"]])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("program", type=Path, help="today's, with the feature `lab`")
    parser.add_argument("pinned", type=Path, help="what `scripts/dist --format-1` builds")
    parser.add_argument("--old", type=Path, help="the program that runs the old venue, if not the pinned one")
    parser.add_argument("--stopped", type=Path, help="keep the old venue in this folder, or use the one that is there")
    parser.add_argument("--only", choices=["dead", "liar"])
    args = parser.parse_args()
    os.environ["QUILLMARK_1"] = str(args.pinned.resolve())
    place = Path(tempfile.mkdtemp(prefix="quillmark-upgrade-"))
    say(f"the folders and logs are in {place}, and stay there if a check fails")
    stopped = args.stopped or place / "stopped"
    site = Site(args.old or args.pinned, stopped, 21000)
    try:
        if not (stopped / "expected.json").exists():
            live(site)
        for scenario in [it for it in (dead, liar) if args.only in (None, it.__name__)]:
            say(f"--- {scenario.__name__}")
            site = Site(args.program, shutil.copytree(stopped, place / scenario.__name__), 22000)
            scenario(Lineage(site), args.pinned)
            site.stop(*site.running)
            shutil.rmtree(site.root)
    finally:
        site.stop(*site.running, kill=True)
    shutil.rmtree(place)
    say("passed")


if __name__ == "__main__":
    main()

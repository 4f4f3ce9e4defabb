#!/usr/bin/env python3
"""Carries a venue that has been lived in from each program to the next, by the changelog's steps alone, on real processes.

    scripts/succession/lived_in.py target/dist/quillmark-4 target/release/quillmark

Balances, bonds, transfers, the books, daemons' records, brakes and backups, a FIX session and the archive's history must all
come through, and verify. It takes about four minutes on four cores, and 99 ports.
"""

import argparse
import csv
import itertools
import json
import os
import shutil
import tempfile
import time
from datetime import UTC, datetime
from decimal import Decimal
from http.client import HTTPConnection
from pathlib import Path
from typing import Any

from engine import EXEC_TYPE, Engine
from parties import NODES, RELAYS, VALIDATORS, Site, at_once, say, until
from upgrade import (
    AUDITOR,
    DAEMONS,
    TABLES,
    Lineage,
    found,
    restore,
    trade,
    write_expected,
)

SILENT = NODES[-1]
PAID = "custodian custodian withdraw maker0 7 BOLT --consent paid-consent"
OF_AN_EXPORT = ["time", "slot", "symbol", "side", "lots", "price", "proof"]


def today() -> str:
    return f"{datetime.now(UTC):%F}"


class Venue:
    def __init__(self, site: Site) -> None:
        self.site, self.first_day = site, today()
        self.fix_port, self.archive_port = site.port + 90, site.port + 91
        found(site, TABLES.replace("tolerance_slots = 10", "tolerance_slots = 4"))
        for name in [*NODES, *VALIDATORS, *DAEMONS]:
            self.configure(name, 'archives = ["../archive/public.json"]')
        self.configure("archive", f'monitor = "127.0.0.1:{self.archive_port}"')
        shutil.copy(site.root / "genesis.json", site.root / "first.json")
        # Format 1 has no exports, limits, halts or pulls by name.
        self.has_desk = self.format() > 1
        self.fix_fills: list[str] = []
        self.last_blocks = ""

    def format(self) -> int:
        return int(json.loads(self.site.read("genesis.json")).get("format", 1))

    def configure(self, name: str, line: str) -> None:
        self.site.write(f"{name}/config.toml", f"{line}\n" + self.site.read(f"{name}/config.toml"))

    def start(self, *names: str) -> None:
        for name in names:
            self.site.start(name, command={"alice": f"trader alice --fix 127.0.0.1:{self.fix_port}", "auditor": AUDITOR}.get(name, ""))

    def ended(self, id: str) -> dict[str, Any]:
        def find() -> Any:
            return next((it for it in self.site.json("history --daemon alice") if it["id"] == id and it["done"]), None)

        return {"trader": "alice", **until(f"{id} to end", find)}

    def fill_over_fix(self, name: str, is_away: bool = False) -> dict[str, Any]:
        """Each order has one try. One that `is_away` closes the line before it hears of its fill."""
        for id in (f"{name}-{nth}" for nth in range(20)):
            self.engine.buy(id, 2)
            if is_away:
                self.engine.hear(lambda message, id=id: id in message.values())  # type: ignore[misc]
                self.engine.link.close()
            elif self.engine.ending(id)[EXEC_TYPE] != "F":
                time.sleep(1)
                continue
            if (order := self.ended(id))["state"] == "filled":
                self.fix_fills.append(id)
                return order
            self.engine.log_on()
        raise AssertionError(f"no try of {name} filled")

    def exports(self) -> list[Any]:
        days = itertools.product(["alice", "maker"], sorted({self.first_day, today()}))
        tables = [(name, self.site.json(f"fills --date {day} --partial --daemon {name}")) for name, day in days]
        return [[name, *(row[key] for key in OF_AN_EXPORT)] for name, rows in tables for row in rows]

    def history(self) -> dict[Path, bytes]:
        files = (self.site.root / "archive/data").rglob("*")
        return {path: path.read_bytes() for path in files if path.is_file() and "#" not in path.name}

    def live(self, loses_archive: bool) -> None:
        site = self.site
        self.start(*NODES, *VALIDATORS, *RELAYS, "archive", "prices", "alice", "bob", "maker")
        until("the first slot", lambda: site.json("status").get("slots_decided"))
        if loses_archive:
            until("an archived block", lambda: (site.root / "archive/data/blocks").exists())
            site.stop("archive", kill=True)
        site.stop(SILENT, kill=True)
        orders = trade(site)
        site.write("paid-consent", site.run("consent maker withdraw 7 BOLT"))
        self.payment = site.run(PAID)
        site.stop("dave")
        shutil.copytree(site.root / "dave/data", site.root / "daves-backup")
        self.start("dave")
        self.engine = Engine(self.fix_port, site.read("alice/token").strip())
        self.engine.log_on()
        orders += [self.fill_over_fix("heard"), self.fill_over_fix("unheard", is_away=True)]
        if self.has_desk:
            site.write("alice/limits.toml", "order_lots = 300\n")
            for command in ["limits --reload --daemon alice", "halt --daemon carol", "rule pull BOLT --daemon maker"]:
                site.run(command)
        until("a fine", lambda: site.json("status")["slashings"])
        self.start(SILENT)
        until("its return", lambda: site.json("status")["nodes"][-1]["state"] == "answering")
        write_expected(site, orders)
        self.lineage, self.exported = Lineage(site), self.exports() if self.has_desk else []
        assert len(self.exported) == 8 * self.has_desk, self.exported
        self.transfers = site.run("custodian custodian transfers")
        say(f"a venue of format {self.format()} has traded, admitted, fined and owes")

    def stop(self, loses_archive: bool = False) -> None:
        site = self.site
        site.stop(*RELAYS)
        decided = site.json("status")["slots_decided"]

        def is_quiet() -> bool:
            self.status = site.json("status")
            return self.status["slots_decided"] > decided + 3 and not self.status["backlog"] and not self.status["transfers_waiting"]

        until("the last proofs", is_quiet)
        height = self.status["height"]
        until("the auditor", lambda: site.json("audit show custodian/audit")["blocks"][-1][1] >= height)
        site.stop(*NODES)
        if loses_archive:
            site.stop("archive")
            site.run("custodian custodian --no-wait new-epoch")
            self.status, self.last_blocks = site.json("status"), "--ledger validator0/data"
        site.stop(*VALIDATORS)
        site.stop(*site.running)

    def check_last_resort(self) -> None:
        """The program of format 1 has a patch there. The silent node may only have joined the last tape."""
        site, nodes = self.site, NODES[-3:]
        copies = " ".join(f"--ledger {name}/data" for name in VALIDATORS)
        site.write("request", site.run(f"last-resort request custodian {copies}"))
        for name in nodes:
            site.run(f"last-resort share {name} request --out {name}.share {copies}")
        table = site.run(f"last-resort balances custodian {' '.join(f'{name}.share' for name in nodes)} {copies}")
        found: dict[str, dict[str, Decimal]] = {}
        for row in csv.DictReader(table.splitlines()):
            found.setdefault(row["account"], {})[row["holding"]] = Decimal(row["amount"])
        expected = json.loads(site.read("expected.json"))["balances"]
        amounts = [sorted([Decimal(held.get(it, 0)) for it in ("cash", "ACME", "BOLT")] for held in each.values()) for each in (found, expected)]
        assert amounts[0] == amounts[1], (table, expected)
        say("the last resort gives the balances that the daemons have")

    def upgrade(self, program: Path, has_started: bool = True) -> None:
        site, old = self.site, self.site.program
        os.environ[f"QUILLMARK_{self.format()}"] = str(old)
        # Release f41fdff8 does not call the older program for an estate.
        site.program = old if self.format() == 1 else program.resolve()
        copies = site.write_estate(VALIDATORS[:3]) if has_started else ""
        if not has_started:
            site.run("estate genesis.json --never-started")
        site.program = program.resolve()
        site.write("next.toml", 'predecessor = "estate.json"\n' + site.read("venue.toml").split("[[traders]]")[0])
        (site.root / "next.json").unlink(missing_ok=True)
        site.name_auditor()
        site.run("genesis next.toml --out next.json")
        others = [*NODES, *RELAYS, "archive", "custodian", "prices", *DAEMONS]
        at_once(lambda name: site.run(f"succeed {name} --genesis next.json --check {copies * (name in VALIDATORS)}"), VALIDATORS + others)
        at_once(lambda name: site.write(f"{name}.says", site.run(f"succeed {name} --genesis next.json {copies}")), VALIDATORS)
        at_once(self.move, others)
        shutil.copy(site.root / "next.json", site.root / "genesis.json")

    def open(self) -> None:
        site = self.site
        self.start(*VALIDATORS, *NODES, *RELAYS, "archive", "prices", *DAEMONS, "auditor")
        first = json.loads(site.read("estate.json"))["end"]["next_seal"]
        until("the first slot", lambda: site.json("status").get("slots_decided", 0) > first)
        say(f"its successor of format {self.format()} has opened")

    def move(self, name: str) -> None:
        command = f"succeed {name} --genesis next.json --endorsement " + " ".join(f"{it}.says" for it in VALIDATORS[:3])
        done = self.site.attempt(command)
        if "lack slots" in done.stderr:
            done = self.site.attempt(f"{command} --ledger archive --ledger validator0/data")
        assert done.returncode == 0 and "lack slots" not in done.stderr, done

    def check_ledger(self) -> None:
        status, estate = self.site.json("status"), json.loads(self.site.read("estate.json"))
        for key in ["traders", "makers", "floor", "next_instruction"]:
            assert status[key] == self.status[key], (key, status, self.status)
        bonds = [[seat["bond"] for seat in it["nodes"]] for it in (status, self.status)]
        assert bonds[0] == bonds[1] and bonds[0][-1] < 1_000_000 and estate["penalties"], bonds
        transfers = self.site.run("custodian custodian transfers")
        credited = [[line for line in it.splitlines() if "credited" in line] for it in (transfers, self.transfers)]
        assert credited[0] == credited[1] and len(credited[0]) == 4, (transfers, self.transfers)
        again = self.site.attempt(PAID)
        if "Pay instruction 7 once" in self.payment:
            assert again.returncode and not again.stdout and "Do not pay it again" in again.stderr, again
        else:
            assert again.stdout == self.payment, (again, self.payment)
        say("accounts, the floor, bonds and transfers are as they were, and what was paid is not paid again")

    def confirm_backup(self) -> None:
        """Bob's records were a backup. No packet of format 2 shows that the later ones were this folder's, and not a standby's."""
        site = self.site
        until("bob's hold", lambda: "another folder" in site.attempt("order buy 1 ACME --limit 1 --id held --daemon bob").stderr)
        site.run("confirm-brakes --daemon bob")

    def check_desks(self) -> None:
        site, engine = self.site, self.engine
        assert all(row in self.exports() for row in self.exported), (self.exported, self.exports())
        engine.log_on()
        for id in self.fix_fills:
            engine.ending(id)
        engine.buy(self.fix_fills[0], 2)
        self.lineage.check("bob-2")
        self.lineage.note(self.fill_over_fix("later"))
        assert sorted(terms[0] for terms in engine.booked.values()) == sorted(self.fix_fills), engine.booked
        say("the FIX session goes on from its numbers, and has booked each fill once")
        if self.has_desk:
            for trader, lots, words in [("alice", 301, "order_lots"), ("carol", 1, "halt")]:
                refused = site.attempt(f"order buy {lots} ACME --limit 101 --daemon {trader}")
                assert refused.returncode and words in refused.stderr, refused
            assert "BOLT" in json.dumps(site.json("rule show --daemon maker")["pulled"]), site.json("rule show --daemon maker")
            say("exports, a limit, a halt and a pull are as they were")

    def check_backups(self) -> None:
        site = self.site
        site.stop("dave", "maker", "auditor")
        shutil.rmtree(site.root / "custodian/audit")
        shutil.copytree(site.root / "custodians-backup/audit", site.root / "custodian/audit")
        shutil.copy(site.root / "custodians-backup/books.jsonl", site.root / "custodian")
        shutil.rmtree(site.root / "dave/data")
        shutil.copytree(site.root / "daves-backup", site.root / "dave/data")
        shutil.rmtree(site.root / "maker/data")
        shutil.copytree(site.root / "makers-backup", site.root / "maker/data")
        at_once(self.move, ["dave", "maker", "custodian"])
        self.start("dave", "maker", "auditor")
        until("the maker's reset, which follows any restore", lambda: site.attempt("rule reset --daemon maker").returncode == 0)
        self.lineage.check("bob-3")
        say("backups of the first venue restore")

    def archives_health(self) -> str:
        link = HTTPConnection("127.0.0.1", self.archive_port, timeout=10)
        try:
            link.request("GET", "/health")
            return link.getresponse().read().decode().strip()
        except OSError as error:
            return str(error)

    def mend_archive(self) -> None:
        site = self.site
        until("the archive to miss the last results", lambda: "--proofs" in self.archives_health())
        site.stop("archive")
        command = "succeed archive --genesis next.json --ledger validator0/data"
        assert "WARNING" in site.attempt(command).stderr, "it has no proofs"
        done = site.attempt(f"{command} --evidence custodian/audit/evidence" + "".join(f" --proofs {name}/data" for name in NODES))
        assert done.returncode == 0 and "WARNING" not in done.stderr, done
        at_once(lambda name: shutil.rmtree(site.root / name / "data/predecessors"), NODES)
        self.start("archive")
        say("the archive was unhealthy, and has taken the last blocks and proofs from the servers' disks")

    def check_history(self, history: dict[Path, bytes]) -> None:
        site = self.site
        until("a healthy archive", lambda: self.archives_health() == "ok")
        changed = [path for path, _ in history.items() - self.history().items()]
        assert not changed, changed
        site.run("viewing-key alice.key --daemon alice --archive archive")
        if self.last_blocks:
            self.read_history(self.last_blocks)
            site.stop("archive")
            done = site.attempt(f"succeed archive --genesis next.json {self.last_blocks}")
            assert done.returncode == 0 and "WARNING" not in done.stderr, done
            self.start("archive")
            until("a healthy archive", lambda: self.archives_health() == "ok")
        self.read_history("")
        site.run(f"verify {next((site.root / 'archive/data/evidence').iterdir())} --genesis first.json")
        say("the archive is healthy, its old objects are untouched, and an audit, evidence and a viewing key need nothing else")

    def check_new_auditor(self) -> None:
        site, first = self.site, json.loads(self.site.read("estate.json"))["end"]["next_seal"]
        site.keygen("auditor", "newcomer")
        self.configure("newcomer", 'archives = ["../archive/public.json"]')
        site.start("newcomer", command="audit --follow newcomer --genesis genesis.json")

        def has_covered() -> bool:
            return any(start == 0 and last >= first for start, last in site.json("audit show newcomer").get("covered", []))

        until("a new auditor to verify every earlier slot", has_covered)
        site.stop("newcomer")
        say("a new auditor has verified the earlier venues' slots, from an archive that it can only call")

    def read_history(self, flags: str) -> None:
        site = self.site
        self.lineage.audit([], flags)
        site.run(f"audit archive --viewing-key alice.key --csv alice.csv {flags}")
        assert ",buy,250," in site.read("alice.csv"), site.read("alice.csv")
        (site.root / "alice.csv").unlink()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("founder", type=Path, help="the program that the venue is lived in with")
    parser.add_argument("later", type=Path, nargs="+", help="those of its successors")
    parser.add_argument("--port", type=int, default=23000, help="the first to use")
    parser.add_argument("--mishaps", action="store_true", help="the archive misses the last blocks, and only the last successor starts")
    parser.add_argument("--archive-away", action="store_true", help="the archive misses the first venue's results and its fine")
    args = parser.parse_args()
    site = Site(args.founder, Path(tempfile.mkdtemp(prefix="quillmark-lived-in-")), args.port)
    say(f"the folders and logs are in {site.root}, and stay there if a check fails")
    try:
        venue = Venue(site)
        venue.live(loses_archive=args.archive_away)
        venue.stop(loses_archive=args.mishaps)
        if venue.format() == 1:
            venue.check_last_resort()
        shutil.copytree(site.root / "custodian", site.root / "custodians-backup")
        restore(site, "bob")
        shutil.copytree(site.root / "maker/data", site.root / "makers-backup")
        history, is_straight_from_2 = venue.history(), venue.format() == 2 and len(args.later) == 1
        for nth, program in enumerate(args.later):
            if nth and not args.mishaps:
                venue.open()
                venue.stop()
            venue.upgrade(program, has_started=not (nth and args.mishaps))
        venue.open()
        if args.archive_away:
            venue.mend_archive()
        venue.check_ledger()
        if is_straight_from_2:
            venue.confirm_backup()
        venue.check_desks()
        venue.check_backups()
        venue.lineage.pay()
        venue.check_history(history)
        venue.check_new_auditor()
    finally:
        site.stop(*site.running, kill=True)
    shutil.rmtree(site.root)
    say("passed")


if __name__ == "__main__":
    main()

#!/usr/bin/env python3
"""Cross panels, a listing, hours, a deep reserve and blocks with restores, standbys, slow disks and a succession.

    scripts/crossings/crossings.py target/release/quillmark lifetime FOLDER

Real daemons trade behind scripts/wan, so it needs root, four idle cores, and `pip install ./python`. A run takes about six
minutes, within one day of UTC. It exits with 0 if every promise held.
"""
import argparse
import logging
import os
import re
import sys
import time
import traceback
from collections import Counter
from decimal import Decimal
from pathlib import Path

import books
from customers import BLOCK_TRADER, FIX_TRADER, Customers
from operators import (
    DAEMONS,
    MAKERS,
    NODES,
    PANELS,
    STANDBY,
    TRADERS,
    Venue,
    rule,
    say,
    until,
)
from quillmark import Maker, QuillmarkError

RECOVERY, NOTICE = 30, 10
TURNED_AWAY = ("refused", "missed", "expired", "busy")


class Story:
    def __init__(self, venue: Venue, seed: int, bell: float) -> None:
        self.venue, self.customers = venue, Customers(venue, seed)
        self.moved: books.Balances = {}
        self.broken: list[str] = []
        self.fined: list[str] = []
        self.bell = bell

    def expect(self, holds: object, breach: str) -> None:
        if not holds:
            say("BROKEN", breach)
            self.broken.append(breach)

    def open(self) -> None:
        self.venue.open()
        assert until(lambda: self.venue.status().get("slots_decided", 0) > 8, 300), "the venue did not open"
        self.customers.start()
        self.all_trade("the opening", 2 * RECOVERY)

    def all_trade(self, after: str, seconds: float = RECOVERY) -> None:
        def waiting() -> list[str]:
            return [name for name in TRADERS if len(self.customers.booked[name]) < before[name] + 2]

        before, began = {name: len(self.customers.booked[name]) for name in TRADERS}, time.monotonic()
        self.expect(until(lambda: not waiting(), seconds), f"{waiting()} did not trade within {seconds} s of {after}")
        say(f"{time.monotonic() - began:.0f} s from {after} to two fills each")

    def none_turned_away(self, since: float, during: str, traders: list[str] = TRADERS) -> None:
        lost = [it for it in self.customers.requests if it.sent > since and it.trader in traders and it.ending in TURNED_AWAY]
        self.expect(not lost, f"during {during}: {[(it.trader, it.said[-1].try_slot, it.ending) for it in lost]}")

    def deposit(self, name: str, amount: str, holding: str, flag: str = "") -> None:
        self.venue.must(f"custodian custodian {flag} deposit {name} {amount} {holding} --reference {name}-{holding}")
        self.moved[name, holding] = Decimal(amount)

    def withdraw(self, name: str, amount: str, holding: str) -> None:
        (self.venue.folder / "consent").write_text(self.venue.must(f"consent {name} withdraw {amount} {holding}"))
        self.venue.must(f"custodian custodian withdraw {name} {amount} {holding} --consent consent")
        self.moved[name, holding] = self.moved.get((name, holding), 0) - Decimal(amount)

    def list_cork(self) -> None:
        venue = self.venue
        venue.must("custodian custodian list CORK --typical-price 720000")
        venue.symbols.append("CORK")
        venue.must(f"custodian custodian --no-wait panel CORK {' '.join(PANELS['CORK'])}")
        for name in DAEMONS:
            self.deposit(name, "2.5", "CORK", "--no-wait")
        for name in MAKERS:
            with open(venue.folder / name / "rules.toml", "a") as rules:
                rules.write(rule(name, "CORK"))
        venue.kill(*PANELS["CORK"])
        venue.start(*PANELS["CORK"])

    def reset_makers(self) -> None:
        """As an operator does after a restore."""
        def reset(name: str) -> bool:
            try:
                return not Maker(self.venue.folder / name).reset().halted
            except QuillmarkError:
                return False

        self.expect(until(lambda: all(map(reset, MAKERS)), RECOVERY), "a maker could not be reset")

    def succeed(self, after_a_crash: bool = False) -> None:
        venue = self.venue
        decided = venue.status()["slots_decided"]
        venue.last_slots = range(decided - max(8, round(8 / venue.slot)), decided + 4)
        if after_a_crash:
            venue.kill(*venue.running)
        else:
            venue.stop()
        venue.succeed()
        venue.open()
        first = venue.status().get("slots_decided", 0)
        assert until(lambda: venue.status().get("slots_decided", 0) > first + 8, 200), "the successor did not open"
        self.reset_makers()

    def lifetime(self) -> None:
        """an asset is listed, daemons get backups from before that, standbys take over, disks are slow, and a successor follows"""
        venue, restored = self.venue, ["trader1", BLOCK_TRADER, FIX_TRADER]
        venue.add_standby()
        venue.back_up(*restored, "maker0")
        began = time.time()
        self.list_cork()
        venue.slow_disks(1500, "node1", "validator2", "archive")
        venue.slow_disks(150, "trader2", BLOCK_TRADER, "maker1")
        time.sleep(16 * venue.slot)
        self.customers.symbols.append("CORK")
        self.all_trade("the listing")
        self.none_turned_away(began, "the listing, with slow disks", ["trader0", "trader1"])
        venue.restore(*restored, "maker0")
        venue.kill(NODES[-1])
        self.reset_makers()
        self.all_trade("restores from before the listing")
        venue.slow_disks(0, "node1", "validator2", "archive", "trader2", BLOCK_TRADER, "maker1")
        self.fail_over("trader5")
        self.expect(until(lambda: "SeatTakenOver" in str(venue.status()["alarms"]), 40), "the standby did not take the seat")
        venue.start(NODES[-1])
        venue.back_up(*restored)
        self.all_trade("the takeovers")
        self.withdraw("maker2", "0.12345", "CORK")
        venue.restore(*restored)
        self.all_trade("restores in mid-block")
        self.none_turned_away(began, "all of that", ["trader0"])
        venue.back_up("trader1", BLOCK_TRADER)
        time.sleep(3)
        self.succeed()
        self.all_trade("the succession")
        venue.kill("trader1", BLOCK_TRADER)
        for name in ("trader1", BLOCK_TRADER):
            venue.copy(f"{name}.backup", f"{name}/data")
            venue.must(f"succeed {name} --genesis next.json --ledger archive --ledger validator0.copy")
        venue.start("trader1", BLOCK_TRADER, STANDBY)
        self.withdraw("trader0", "0.5", "CORK")
        self.all_trade("restores from before the succession")

    def unread(self) -> None:
        """a maker and a trader stop some slots before the venue does, and read those only as they move to its successor"""
        self.venue.kill("maker0", "trader1")
        time.sleep(3 * self.venue.slot)
        self.succeed()
        self.all_trade("the succession")

    def collapse(self) -> None:
        """a panel drops a maker and an asset is delisted. Everything is then killed in mid-slot, and a successor takes over"""
        venue = self.venue
        venue.back_up("maker0")
        self.customers.patience = 20
        for command, makers, symbol in [("panel ACME maker1", ["maker0"], "ACME"), ("delist BOLT", MAKERS, "BOLT")]:
            venue.must(f"custodian custodian --no-wait {command}")
            first = venue.status()["slots_decided"] + NOTICE + 5
            venue.barred |= {(name, symbol): first for name in makers}
        time.sleep((NOTICE + 10) * venue.slot)
        self.customers.symbols.remove("BOLT")
        venue.restore("maker0")
        self.reset_makers()
        self.withdraw("maker1", "1000", "BOLT")
        self.all_trade("the delisting", 2 * RECOVERY)
        self.succeed(after_a_crash=True)
        self.all_trade("the succession")
        if venue.unproved:
            say(venue.attempt(f"audit accept custodian/audit --slots {venue.last_slots[0]}-{max(venue.unproved)} --by test --reason crash").stdout)
        self.withdraw("maker1", "2000", "BOLT")

    def fail_over(self, name: str) -> None:
        """A copy of the whole folder takes over, and its owner confirms it."""
        venue = self.venue
        venue.copy(name, f"{name}.standby")
        time.sleep(4 * venue.slot)
        venue.kill(name)
        venue.copy(f"{name}.standby", name)
        venue.start(name)
        self.expect(until(lambda: venue.attempt(f"confirm-brakes --daemon {name}").returncode == 0, RECOVERY), f"{name} took no confirmation")

    def hours(self) -> None:
        """the venue closes. Keys are rotated, a node is wiped, daemons are restored and a successor follows, while it is closed"""
        venue, restored = self.venue, ["trader1", BLOCK_TRADER, FIX_TRADER, "maker1"]
        assert until(lambda: venue.status()["trades_every"] > 1, 180), "the venue did not close"
        began, epoch = time.time(), venue.status()["epoch"]
        venue.show_status()
        venue.back_up(*restored)
        venue.must("custodian custodian --no-wait new-epoch")
        self.list_cork()
        self.all_trade("the close")
        venue.wipe("node2")
        venue.slow_disks(1500, "node4")
        venue.slow_disks(150, "trader2")
        venue.restore(*restored)
        self.reset_makers()
        self.customers.symbols.append("CORK")
        self.all_trade("restores while closed", 2 * RECOVERY)
        venue.slow_disks(0, "node4", "trader2")
        self.withdraw("trader0", "17.0001", "cash")
        self.expect(until(lambda: venue.status()["epoch"] >= epoch + 2, 150), "the keys were not rotated while closed")
        self.all_trade("the rotation", 2 * RECOVERY)
        self.none_turned_away(began, "the closed hours", ["trader0", "trader5"])
        venue.show_status()
        until(lambda: not venue.status().get("coming"), 100)
        self.succeed()
        self.all_trade("a succession while closed", 3 * RECOVERY)
        venue.show_status()

    def morning(self) -> None:
        """a venue that has long been almost idle opens for the day, just after a node is wiped, and two others then fail"""
        venue = self.venue
        assert venue.status()["trades_every"] > 1, "the venue has opened too soon"
        began = time.time()
        time.sleep(max(0, self.bell - 3 - began))
        venue.wipe("node0")
        assert until(lambda: venue.status()["trades_every"] == 1, RECOVERY), "the venue did not open"
        self.all_trade("the bell")
        time.sleep(20)
        venue.show_status()
        venue.kill("node3", "node5")
        time.sleep(20)
        venue.start("node3", "node5")
        self.all_trade("their return")
        self.none_turned_away(began, "the morning")

    def five(self) -> None:
        """two nodes are dead for longer than the stock lasts, and each sync of a third takes two seconds"""
        venue, began = self.venue, time.time()
        venue.kill("node0", "node4")
        venue.slow_disks(2000, "node2")
        for _ in range(3):
            time.sleep(12)
            venue.show_status()
        self.none_turned_away(began, "the slow disk")
        venue.slow_disks(0, "node2")
        venue.start("node0", "node4")
        self.all_trade("their return")

    def reserve(self) -> None:
        """a node is wiped while a deep reserve fills. Once `status` counts it all, that node and two others trade alone into the ration"""
        venue, restored = self.venue, ["trader1", BLOCK_TRADER, FIX_TRADER]
        venue.wipe("node1")
        venue.slow_disks(100, "node2")
        self.list_cork()
        for _ in range(20):
            time.sleep(15)
            venue.show_status()
            if not (status := venue.status())["alarms"] and status["tapes"] >= 195 and status["spare_sheets"] >= 195:
                break
        venue.slow_disks(0, "node2")
        self.customers.symbols.append("CORK")
        self.fined = NODES[3:]
        venue.kill(*NODES[3:])
        time.sleep(5 * venue.slot)
        began = time.time()
        self.all_trade("the outage")
        self.expect(until(lambda: venue.status()["trades_every"] > 1, 200), "no ration came")
        venue.show_status()
        venue.back_up(*restored)
        self.all_trade("the ration", 2 * RECOVERY)
        venue.restore(*restored)
        self.all_trade("restores in the ration", 2 * RECOVERY)
        self.none_turned_away(began, "the outage", ["trader0", "trader2"])
        venue.show_status()
        venue.start(*NODES[3:])
        self.expect(until(lambda: venue.status()["trades_every"] == 1, RECOVERY), "the ration outlasted the outage")
        self.all_trade("the return")


def terms(story: str, bell: float) -> str:
    """In the stories that have hours, the venue closes or opens at the bell."""
    day, minute = time.strftime("%a %H:%M", time.gmtime(bell)).split()
    with_hours = 'stock_slots = 12\n[pace]\nzone = "UTC"\n'
    return {"lifetime": "stock_slots = 24", "five": "stock_slots = 24",
            "unread": "stock_slots = 8", "collapse": f"stock_slots = 12\nfloor_notice_slots = {NOTICE}",
            "hours": f'{with_hours}hours = ["{day} 00:00-{minute}"]\nclosed_every = "3s"',
            "morning": f'{with_hours}hours = ["{day} {minute}-23:59"]\nclosed_every = "10s"',
            "reserve": 'rotation_slots = 1200\nopening_stock_slots = 30\n[pace]\ndeep_reserve = true\noutage = "4m"'}[story]


def main() -> int:
    stories = {name: getattr(Story, name).__doc__ for name in ("lifetime", "unread", "collapse", "hours", "morning", "five", "reserve")}
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter,
                                     epilog="\n".join(f"{name:10} {about}" for name, about in stories.items()))
    parser.add_argument("program", type=lambda path: Path(path).resolve())
    parser.add_argument("story", choices=stories)
    parser.add_argument("folder", type=lambda path: Path(path).resolve(), help="a new one, for the parties and their logs")
    parser.add_argument("--slot-ms", type=int, default=1000)
    parser.add_argument("--seed", type=int, default=1)
    args = parser.parse_args()
    # As the first process of its own namespace, it takes every other down with it.
    if os.getpid() != 1:
        wan = str(Path(__file__).resolve().parents[1] / "wan")
        os.execv(wan, [wan, "20", "unshare", "--pid", "--fork", "--kill-child", "--mount-proc", sys.executable, *sys.argv])
    logging.getLogger("quillmark").setLevel(logging.ERROR)
    bell = (time.time() + (180 if args.story == "morning" else 100)) // 60 * 60
    story = Story(Venue(args.program, args.folder, args.slot_ms, terms(args.story, bell)), args.seed, bell)
    try:
        story.open()
        getattr(story, args.story)()
    except AssertionError:
        story.expect(False, traceback.format_exc())
    story.customers.finish()
    (args.folder / "requests.log").write_text("".join(f"{it}\n" for it in story.customers.requests))
    for ending, count in Counter(re.sub(r"found:\S*|\d{2,}", "N", it.ending[:110]) for it in story.customers.requests).most_common():
        say(f"{count:5} {ending}")
    for breach in books.breaches(story.venue, story.customers, story.moved, story.fined, NODES[:3]):
        story.expect(False, breach[:800])
    say("FAIL" if story.broken else "PASS", args.story)
    return int(bool(story.broken))


if __name__ == "__main__":
    sys.exit(main())

"""Each request goes by a door that is drawn at random, while a model client of every door keeps books. All must agree with what an
auditor reads in the archive with the account's viewing key. The daemon is twice given a backup.

trading.rs starts the venue. QUILLMARK_SEED draws other requests. No two orders have one size, so
a size names an order at every door, even after a restore has lost its id.
"""

import asyncio
import csv
import datetime
import itertools
import json
import os
import random
import re
import shutil
import socket
import subprocess
import threading
import time
import urllib.error
import urllib.request
from contextlib import suppress
from decimal import Decimal
from pathlib import Path

import aiohttp
from playwright.sync_api import sync_playwright
from quillmark import Execution, QuillmarkError, Trader

LOCAL, PROGRAM = Path(os.environ["QUILLMARK_LOCAL"]), os.environ["QUILLMARK_PROGRAM"]
HOME, SEED = LOCAL / "spare-trader", int(os.environ.get("QUILLMARK_SEED", "1"))
ROUNDS, LONG, RETRY_SLOTS = 3, 240, 300
FILLS, RESTS = "150.00", "50.00"
FIRST_DAY = datetime.datetime.now(datetime.UTC).date()
# Each thing that a door has said: its name, then "filled" or "unfilled" with an order's size, or "lots" with a balance.
said, is_over = [], threading.Event()


def until(holds, what):
    deadline = time.monotonic() + LONG
    while not (value := holds()):
        assert time.monotonic() < deadline, what() if callable(what) else what
        time.sleep(0.1)
    return value


def keep_up(follow):
    def again():
        while not is_over.wait(0.1):
            with suppress(OSError, aiohttp.ClientError):
                follow()

    threading.Thread(target=again, daemon=True).start()


def days():
    return sorted({FIRST_DAY, datetime.datetime.now(datetime.UTC).date()})


def terms(size, limit):
    return {"id": f"o{size}", "side": "buy", "size": size, "symbol": "ACME", "limit": limit, "retry_slots": RETRY_SLOTS}


def read(name):
    return (HOME / name).read_text().strip()


def call(path, body=None):
    """Slows down when the daemon says so, as the doors together can pass a user's rate."""
    return until(lambda: "calls a second" not in str(answer := call_once(path, body)) and [answer], "the rate stays spent")[0]


def call_once(path, body):
    url, bearer = f"http://{read('address')}/v1/{path}", {"Authorization": f"Bearer {read('token')}"}
    request = urllib.request.Request(url, None if body is None else json.dumps(body).encode(), bearer)
    try:
        return json.load(urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request))
    except urllib.error.HTTPError as refusal:
        return json.load(refusal)


def latest(count):
    """A daemon that has been given a backup lists its orders once it knows them all."""
    return until(lambda: isinstance(found := call(f"orders?count={count}"), list) and [found], "no list of orders")[0]


def run(*words):
    return subprocess.run([PROGRAM, *map(str, words), "--daemon", HOME], capture_output=True, text=True, check=False)


class Door:
    """Those that speak JSON share how they read it."""

    def say(self, what, number):
        said.append((type(self).__name__, what, number))

    def note(self, answer, size=None):
        if isinstance(answer, list):
            for part in answer:
                self.note(part)
        elif answer.get("result") == "cancelled":
            self.say("unfilled", answer["order"]["size"])
        elif "result" in answer:
            self.note(answer["order"])
        elif answer.get("state") in ("filled", "unfilled"):
            self.say(answer["state"], answer["size"])
        elif answer.get("error") == "not_found" and size:
            self.say("unfilled", size)
        elif answer.get("lots", {}).get("ACME") is not None:
            self.say("lots", answer["lots"]["ACME"])


class Http(Door):
    def send(self, size, limit):
        self.note(call("orders", terms(size, limit)))

    def cancel(self, order):
        self.note(call(f"orders/{order['id']}/cancel", {}))

    def replace(self, order, size, limit):
        self.note(call(f"orders/{order['id']}/replace", terms(size, limit)))

    def ask(self, order):
        self.note(call("balances"))
        self.note(call(f"orders/{order['id']}"), order["size"])

    def books(self):
        return [(it["size"], it["price"]) for it in latest(1000) if it["state"] == "filled"]


class Stream(Door):
    def __init__(self):
        self.fills, self.outbox = {}, []
        keep_up(lambda: asyncio.run(self.follow()))

    async def follow(self):
        url, bearer = f"http://{read('address')}/v1/stream", {"Authorization": f"Bearer {read('token')}"}
        async with aiohttp.ClientSession(headers=bearer) as session, session.ws_connect(url) as stream:
            writing = asyncio.create_task(self.write(stream))
            for order in latest(1000):
                self.book(order)
            async for message in stream:
                event = message.json()
                self.note(event.get("orders", []))
                if event["type"] == "order":
                    self.book(event)
            writing.cancel()

    async def write(self, stream):
        while True:
            await (stream.send_json(self.outbox.pop(0)) if self.outbox else asyncio.sleep(0.01))

    def book(self, order):
        self.note(order)
        if order["state"] == "filled":
            self.fills[order["slot"]] = order["size"], order["price"]

    def send(self, size, limit):
        self.outbox.append(terms(size, limit))

    def cancel(self, order):
        self.outbox.append({"type": "cancel", "id": order["id"]})

    def replace(self, order, size, limit):
        self.outbox.append({"type": "replace", "id": order["id"], "order": terms(size, limit)})

    def ask(self, order):
        """It takes no questions."""

    def books(self):
        return list(self.fills.values())


class CommandLine(Door):
    def json(self, *words):
        done = run(*words, "--json")
        for line in done.stdout.splitlines() + (done.stderr.splitlines()[-1:] if done.returncode == 1 else []):
            self.note(json.loads(line))
        return done.returncode

    def send(self, size, limit):
        def follow():
            code = self.json("order", "buy", size, "ACME", "--limit", limit, "--retry-slots", RETRY_SLOTS, "--no-proof")
            if code in (0, 3):
                self.say("unfilled" if code else "filled", size)

        threading.Thread(target=follow, daemon=True).start()

    def cancel(self, order):
        self.json("cancel", order["id"])

    def replace(self, order, size, limit):
        self.json("replace", order["id"], "--size", size, "--limit", limit)

    def ask(self, order):
        self.json("balances")
        self.json("history")

    def books(self):
        tables = [run("fills", "--csv", "--date", day).stdout.splitlines() for day in days()]
        return [(int(row["lots"]), row["price"]) for table in tables for row in csv.DictReader(table)]


class Python(Door):
    def __init__(self):
        self.trader, self.fills, has_begun = Trader(HOME, patience=0), [], threading.Event()

        def follow():
            with Trader(HOME, patience=LONG).events() as events:
                has_begun.set()
                for event in itertools.takewhile(lambda _: not is_over.is_set(), events):
                    if isinstance(event, Execution):
                        self.fills.append((event.lots, str(event.price)))

        threading.Thread(target=follow, daemon=True).start()
        assert has_begun.wait(LONG)

    def attempt(self, method, *arguments, **named):
        with suppress(QuillmarkError):
            self.note(method(*arguments, **named).model_dump(mode="json"))

    def send(self, size, limit):
        self.attempt(self.trader.send, "buy", size, "ACME", limit=limit, retry_slots=RETRY_SLOTS)

    def cancel(self, order):
        self.attempt(self.trader.cancel, order["id"])

    def replace(self, order, size, limit):
        self.attempt(self.trader.replace, order["id"], size=size, limit=limit)

    def ask(self, order):
        self.attempt(self.trader.balances)
        self.attempt(self.trader.order, order["id"])

    def books(self):
        return self.fills


class Fix(Door):
    """An engine that resets its numbers at each Logon, and books by the manual's rule."""

    def __init__(self, token):
        self.token, self.fills, self.exec_ids, self.own = token, [], set(), set()
        self.is_on, self.sending = threading.Event(), threading.Lock()
        keep_up(self.follow)
        assert self.is_on.wait(LONG)

    def write(self, kind, text):
        with self.sending:
            now = datetime.datetime.now(datetime.UTC).strftime("%Y%m%d-%H:%M:%S.%f")[:-3]
            body = f"35={kind}|49=OMS|56=QUILLMARK|34={next(self.numbers)}|52={now}|{text}|"
            whole = f"8=FIX.4.4|9={len(body)}|{body}".replace("|", "\x01").encode()
            self.link.sendall(whole + b"10=%03d\x01" % (sum(whole) % 256))

    def request(self, kind, text):
        assert self.is_on.wait(LONG)
        self.write(kind, text)

    def follow(self):
        self.is_on.clear()
        with socket.create_connection(read("fix-address").rpartition(":")[::2]) as self.link:
            self.numbers, waiting = itertools.count(1), ""
            self.write("A", f"98=0|108=600|141=Y|554={self.token}")
            while more := self.link.recv(1 << 16):
                *messages, waiting = re.split("\x0110=...\x01", waiting + more.decode())
                for message in messages:
                    self.hear(dict(field.split("=", 1) for field in message.split("\x01")))

    def hear(self, message):
        if message["35"] == "1":
            self.write("0", f"112={message['112']}")
            self.is_on.set()
        if message["35"] != "8" or (message.get("97") == "Y" and message["17"] in self.exec_ids):
            return
        self.exec_ids.add(message["17"])
        # A status may be by any id that the order has had.
        sizes = [int(message[tag]) for tag in ("38", "790") if tag in message]
        if message["39"] == "2":
            self.say("filled", sizes[0])
        for size in sizes if message["39"] in "48C" else []:
            self.say("unfilled", size)
        if message["150"] == "F":
            self.fills.append((int(message["32"]), message["31"]))

    def send(self, size, limit, old=None):
        self.own.add(size)
        order = f"11=o{size}|55=ACME|54=1|38={size}|40=2|44={limit}|59=0"
        self.request(*(("G", f"41={old}|{order}") if old else ("D", order)))

    def cancel(self, order):
        self.request("F", f"11=c{order['size']}|41={order['id']}")

    def replace(self, order, size, limit):
        self.send(size, limit, order["id"])

    def ask(self, order):
        self.request("H", f"11={order['id']}|55=ACME|54=1|790={order['size']}")

    def books(self):
        return self.fills


class DropCopy(Fix):
    pass


class Page(Door):
    def __init__(self, browser):
        self.page, self.fills = browser.new_page(), set()
        self.page.set_default_timeout(1000 * LONG)
        self.page.on("dialog", lambda dialog: dialog.accept())
        # Its blotter shows only the latest orders, so a person reads each row as it appears.
        self.page.add_init_script("""
          window.shown = new Set();
          new MutationObserver((all) => all.forEach((change) => change.addedNodes.forEach((row) => {
            if (row.cells) shown.add([...row.cells].map((cell) => cell.textContent).join("|"));
          }))).observe(document, { childList: true, subtree: true });""")
        self.load()

    def load(self):
        self.page.goto("about:blank")
        self.page.goto(until(lambda: (done := run("page")).returncode == 0 and read("pass") in done.stdout and done.stdout, "a page"))

    def send(self, size, limit):
        for name, value in {"size": size, "limit": limit, "retry_slots": RETRY_SLOTS}.items():
            self.page.fill(f"[name={name}]", str(value))
        self.page.keyboard.press("Enter")
        self.page.wait_for_function("() => !answer.textContent.includes('Sending')")

    def press(self, order, name):
        """Only if the order is still working."""
        line = self.page.locator("#working li", has_text=f"buy {order['size']} ACME, limit")
        buttons = line.get_by_role("button", name=name)
        return buttons.evaluate_all("([button]) => !!button && !button.disabled && (button.click(), true)")

    def cancel(self, order):
        self.press(order, "cancel")

    def replace(self, order, size, limit):
        if self.press(order, "replace"):
            self.send(size, limit)
            self.page.evaluate("keep.onclick()")

    def ask(self, order):
        if lots := re.search(r"ACME\s+([\d,]+)", self.page.inner_text("#balances")):
            self.say("lots", int(lots[1].replace(",", "")))

    def books(self):
        for row in self.page.evaluate("[...shown]"):
            if cells := re.search(r"\|buy (\d+) ACME\|[\d.]+\|(filled|unfilled)\|(?:at ([\d.]+))?", row):
                self.say(cells[2], int(cells[1]))
                self.fills |= {(int(cells[1]), cells[3])} if cells[3] else set()
        return list(self.fills)


def start():
    process = subprocess.Popen([PROGRAM, "trader", HOME, "--listen", "127.0.0.1:0", "--fix", "127.0.0.1:0"])
    until(lambda: run("balances").returncode == 0, "the daemon did not start")
    return process


def is_whole():
    status = call("status")
    return status["ready"] and not status["missing_slots"] and not call("working") and None not in balances()


def balances():
    held = call("balances")
    return held["cash"] and Decimal(held["cash"]), held["lots"]["ACME"]


def audited_fills(folder, last):
    key, table = folder / "key", folder / "history.csv"
    assert run("viewing-key", key, "--epochs", "0").returncode == 0

    def is_covered():
        table.unlink(missing_ok=True)
        audit = [PROGRAM, "audit", LOCAL.parent / "archive", "--to", str(last), "--viewing-key", key, "--csv", table]
        return subprocess.run(audit, check=False).returncode == 0

    until(is_covered, "the audit does not cover every slot")
    rows = csv.DictReader(table.read_text().splitlines())
    return sorted((int(row["quantity"]), row["price"]) for row in rows if row["status"] == "filled")


def enter(door, sizes, limit, is_enough=lambda _: True):
    """Gives an order of this door's once it `is_enough`. On a busy machine one may be refused or lapse, so others follow it."""
    sent, again_at = [], 0

    def look():
        nonlocal again_at
        if time.monotonic() >= again_at and call("status")["ready"]:
            sent.append(next(sizes))
            door.send(sent[-1], limit)
            again_at = time.monotonic() + LONG / 8
        return next((it for it in latest(20) if it["size"] in sent and is_enough(it)), None)

    return until(look, f"{door} got no order through")


def back_up(folder):
    """A file may go while it is copied."""
    shutil.rmtree(folder, ignore_errors=True)
    with suppress(shutil.Error):
        return shutil.copytree(HOME / "data", folder)


def trade(dice, doors, sizes, orders):
    """Each door sends two orders, and one cancel and one replacement, which are for those of whichever door."""
    senders, changers = dice.sample(2 * doors, 2 * len(doors)), list(itertools.product(doors, ("cancel", "replace")))
    for sender, (changer, change) in zip(senders, dice.sample(changers, len(changers)), strict=True):
        order = enter(sender, sizes, dice.choice([FILLS, RESTS]))
        print(f"{order['size']} lots by {type(sender).__name__}, and a {change} by {type(changer).__name__}", flush=True)
        time.sleep(dice.uniform(0, 1.5))
        if change == "cancel":
            changer.cancel(order)
        else:
            changer.replace(order, next(sizes), dice.choice([FILLS, FILLS, RESTS]))
        orders |= {it["size"]: it for it in latest(20) if it["user"]}


def test_a_model_client_of_every_door_keeps_books_that_agree_with_the_ledger(tmp_path):
    dice, sizes, orders, daemon = random.Random(SEED), itertools.count(1), {}, start()
    with sync_playwright() as playwright:
        try:
            until(is_whole, "the daemon did not catch up")
            cash, lots = balances()
            page, fix = Page(playwright.chromium.launch(executable_path=shutil.which("chromium"))), Fix(read("token"))
            copy = DropCopy(call("tokens", {"name": f"copy-{time.time_ns()}", "role": "read"})["token"])
            doors, least_lots = [Http(), Stream(), CommandLine(), Python(), fix, page], {}
            for is_restored in [True] * (ROUNDS - 1) + [False]:
                until(lambda: back_up(tmp_path / "backup"), "no backup")
                trade(dice, doors, sizes, orders)
                if is_restored:
                    page.books()
                    confirmed = balances()[1]
                    daemon.kill()
                    daemon.wait()
                    until(lambda: not fix.is_on.is_set(), "FIX is still connected")
                    shutil.rmtree(HOME / "data")
                    shutil.move(tmp_path / "backup", HOME / "data")
                    daemon = start()
                    least_lots[len(said)] = confirmed
                    page.load()
                    for order in itertools.cycle(reversed(orders.values())):
                        for door in doors:
                            door.ask(order)
                        if order["size"] == next(iter(orders)) and is_whole():
                            break
            call("cancel", {})
            # So each door has a fill and an unfilled order to speak of, whichever way the races went.
            last = [enter(door, sizes, FILLS, lambda it: it["state"] == "filled") for door in doors]
            last.append(enter(fix, sizes, RESTS))
            until(lambda: call("cancel", {}) == [] and is_whole(), "orders are still working")
            for door, order in itertools.product(doors, [*orders.values(), *last]):
                door.ask(order)
            ledger = audited_fills(tmp_path, call("status")["settled"])
            for door in [copy, *(door for door in doors if door is not fix)]:
                until(lambda it=door: sorted(it.books()) == ledger, lambda it=door: f"{it} has {sorted(it.books())} for {ledger}")
            # A session hears of its own orders, found or not, and of those that it has changed.
            until(lambda: {fill for fill in ledger if fill[0] in fix.own} <= set(fix.books()), "FIX lacks a fill")
            until(lambda: ("Fix", "unfilled", last[-1]["size"]) in said, "FIX lacks an ending")
            assert sorted(fix.books()) == [fill for fill in ledger if fill in fix.books()]
            assert balances() == (cash - sum(size * Decimal(price) for size, price in ledger), lots + sum(dict(ledger)))
        finally:
            is_over.set()
            daemon.kill()

    filled = dict(ledger)
    assert len(filled) == len(ledger) >= len(doors)
    assert not [it for it in orders.values() for old in orders.values() if it["replaces"] == old["id"] and {it["size"], old["size"]} <= set(filled)]
    for at, (door, what, number) in enumerate(said):
        if what == "lots":
            assert all(least <= number for since, least in least_lots.items() if since <= at), f"{door} gave an old balance"
        else:
            assert (number in filled) == (what == "filled"), f"{door} called the order for {number} lots {what}"
    assert {(type(door).__name__, what) for door in doors for what in ("filled", "unfilled")} <= {it[:2] for it in said}

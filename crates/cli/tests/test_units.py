"""Python, FIX and the pages, at the venue of a dear coin and a cheap one that runbook/units.rs starts."""

import datetime
import os
import shutil
import socket
import subprocess
from decimal import Decimal
from pathlib import Path

from playwright.sync_api import expect, sync_playwright
from quillmark import Leg, Maker, Trader

LOCAL, PROGRAM = Path(os.environ["QUILLMARK_LOCAL"]), os.environ["QUILLMARK_PROGRAM"]
LONG = 240
expect.set_options(timeout=1000 * LONG)


def test_python_takes_and_gives_exact_decimals():
    trader = Trader(LOCAL / "alice", patience=LONG)
    assert trader.status().lot_sizes == {"DEAR": Decimal("0.0001"), "CHEAP": 1000000}
    assert trader.quotes()["DEAR"].bands[0].bid_source == "makers" and not trader.quotes().firm
    for size in (Decimal("0.125"), 0.125, "0.125"):
        order = trader.wait(trader.send("sell", size, "DEAR", limit=719000, retry_slots=30))
        assert (order.size, order.price) == (Decimal("0.125"), 719837)
    leg = Leg(side="buy", size=6000000, symbol="CHEAP", limit=Decimal("0.0000124"), min_slice=3000000)
    [block] = trader.wait_parent(trader.send_parent(leg, over_seconds=40)).legs
    assert (block.filled, block.average) == (6000000, Decimal("0.0000123407"))
    assert Decimal("0.125") in [fill.lots for fill in Maker(LOCAL / "maker", patience=LONG).fills()]


class Engine:
    def __init__(self):
        self.socket = socket.create_connection(("127.0.0.1", int(os.environ["QUILLMARK_FIX"])), timeout=LONG)
        self.number, self.unread = 0, ""
        self.send("A", f"98=0|108=30|141=Y|554={(LOCAL / 'alice/token').read_text().strip()}")
        self.next("A")

    def send(self, kind, fields):
        self.number += 1
        now = datetime.datetime.now(datetime.UTC).strftime("%Y%m%d-%H:%M:%S.%f")[:-3]
        body = f"35={kind}|49=FUND|56=QUILLMARK|34={self.number}|52={now}|{fields}|"
        whole = f"8=FIX.4.4|9={len(body)}|{body}".replace("|", "\x01").encode()
        self.socket.sendall(whole + b"10=%03d\x01" % (sum(whole) % 256))

    def next(self, kind):
        while True:
            head, end, rest = self.unread.partition("\x0110=")
            if not end or len(rest) < 4:
                received = self.socket.recv(4096)
                assert received, "the daemon hung up"
                self.unread += received.decode()
                continue
            self.unread = rest[4:]
            message = {int(tag): value for tag, value in (field.split("=", 1) for field in head.split("\x01"))}
            if message[35] == "1":
                self.send("0", f"112={message[112]}")
            elif message[35] == kind:
                return message


def test_fix_works_a_block_in_coins():
    engine = Engine()
    engine.send("x", "320=s|559=0|55=DEAR")
    assert engine.next("y")[561] == "0.0001"
    engine.send("R", "131=q|146=1|55=DEAR|38=0.005")
    quote = engine.next("S")
    assert [quote[tag] for tag in (132, 133, 134, 537)] == ["719855", "720145", "0.005", "0"] and "not firm" in quote[58]
    engine.send("D", "11=fix-block|55=DEAR|54=1|38=0.375|40=2|44=721000|111=0.25|110=0.11")
    reports = [[report.get(tag) for tag in (39, 32, 31, 14, 151)] for report in (engine.next("8") for _ in range(3))]
    assert reports[0] == ["0", None, None, "0", "0.375"]
    assert reports[1:] == [["1", "0.25", "720163", "0.25", "0.125"], ["2", "0.125", "720163", "0.375", "0"]]


def address(name):
    return subprocess.run([PROGRAM, "page", "--daemon", LOCAL / name], check=True, capture_output=True, text=True).stdout.strip()


def test_the_pages_speak_in_coins():
    with sync_playwright() as playwright:
        page, errors = playwright.chromium.launch(executable_path=shutil.which("chromium")).new_page(), []
        page.set_default_timeout(1000 * LONG)
        page.on("pageerror", lambda error: errors.append(error))
        page.on("dialog", lambda dialog: dialog.accept())
        page.goto(address("alice"))
        expect(page.locator("#worth")).to_contain_text("The reference is 720000")
        expect(page.locator("#quotes")).to_contain_text("719856 (2.0 bp) / 720144 (2.0 bp)")
        for fields, place, shown in [
            ({"size": ".1230", "retry_slots": "30"}, "#answer", "buy 0.123 DEAR is filled at 720163"),
            ({"size": "0.24", "retry_slots": "0", "min_slice": "0.12", "minutes": "1"}, "#parents", "filled: 0.24 of 0.24 DEAR"),
        ]:
            for name, value in (fields | {"limit": "721000"}).items():
                page.fill(f"[name={name}]", value)
            page.click("#send")
            expect(page.locator(place)).to_contain_text(shown)
        page.goto(address("maker"))
        expect(page.locator("body")).to_contain_text("sold 0.123 DEAR")
        assert "NaN" not in page.inner_text("body") and not errors

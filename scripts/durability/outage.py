"""outage.py PROGRAM FOLDER [SECONDS [STOCK]]: a venue under load loses four nodes for so many seconds, half an hour by default.

It has a deep reserve, which is still filling: the nodes are killed once it has STOCK slots. Its ration is for an
outage a third longer than this one, where a real venue's is for a day. Two traders each keep two orders waiting throughout.
The last line is PASS, or FAIL and what failed."""
import json
import subprocess
import sys
import threading
import time
from dataclasses import dataclass
from itertools import pairwise
from typing import Any

from venue import DAEMONS, NODES, RELAYS, VALIDATORS, Venue, say

SECONDS = int(sys.argv[3]) if sys.argv[3:] else 1800
STOCK = int(sys.argv[4]) if sys.argv[4:] else 480
CAPACITY = "traders = 2\nmakers = 1\npeak = 2\n[ladder]\nrungs = [0, 1, 2, 4, 8, 16, 32, 64]\nmost_fills = 2"
TRADERS, OPENING_LOTS = DAEMONS[:2], 50_000
# A takeover may cost two slots, and so each trader two orders.
TAKEOVER_SLOTS, TAKEOVER_SECONDS = 2, 15
# A fill waits for its slot's run and proof.
SLACK_SECONDS = 10


@dataclass
class Answer:
    trader: str
    at: float
    told: str

    def is_fill(self) -> bool:
        return " bought " in self.told


answers: list[Answer] = []
failures: list[str] = []
stopping = threading.Event()


def check(holds: object, what: str) -> None:
    say("ok:" if holds else "FAILED:", what)
    if not holds:
        failures.append(what)


def status() -> Any:
    return json.loads(venue.must("status", "--json"))


def show_status() -> None:
    for line in venue.must("status").splitlines():
        if line.startswith(("stock", "reserve", "pace", "ALARM")):
            say(" ", line)


def feed_prices() -> None:
    with subprocess.Popen([venue.program, "prices", "prices"], stdin=subprocess.PIPE, stderr=subprocess.DEVNULL, cwd=venue.folder, text=True, bufsize=1) as feed:
        while venue.running:
            print(f"ACME 100.00 {time.time()}", file=feed.stdin)
            time.sleep(0.5)


def order(trader: str) -> Answer:
    try:
        done = venue.command("order", "buy", 1, "ACME", "--limit", "101.00", "--daemon", trader, timeout=600)
        told = done.stdout + done.stderr
    except subprocess.TimeoutExpired:
        told = "no answer in ten minutes"
    answers.append(answer := Answer(trader, time.monotonic(), told))
    return answer


def keep_ordering(trader: str) -> None:
    while not stopping.is_set():
        if not (answer := order(trader)).is_fill():
            say(trader, "was told:", answer.told.strip())
            time.sleep(1)


def between(start: float, end: float) -> list[Answer]:
    return [it for it in answers if start <= it.at < end]


def check_fills(name: str, start: float, end: float, stride: int) -> None:
    for trader in TRADERS:
        own = [it for it in between(start, end) if it.trader == trader]
        times = [start, *(it.at for it in own if it.is_fill()), end]
        longest = max(later - earlier for earlier, later in pairwise(times))
        check(len(times) - 2 == len(own), f"{name}, every order of {trader} fills: {len(times) - 2} of {len(own)}")
        check(longest <= stride + SLACK_SECONDS, f"{name}, it has a fill in every {stride} slots: the longest gap is {longest:.1f} s")


def lots(trader: str) -> str:
    return next((line for line in venue.must("balances", "--daemon", trader).splitlines() if "ACME" in line), "")


with Venue(sys.argv[1], sys.argv[2], capacity=CAPACITY, terms=f'[pace]\ndeep_reserve = true\noutage = "{SECONDS * 4 // 3}s"') as venue:
    (venue.folder / "maker0/rules.toml").write_text('[[rule]]\nsymbol = "ACME"\nspread_bps = 2\nfills = [2, 0, 0, 0]\n')
    venue.start(*NODES, *RELAYS, *VALIDATORS, *DAEMONS)
    threading.Thread(target=feed_prices, daemon=True).start()
    assert all(venue.until(lambda it=trader: order(it).is_fill(), 600) for trader in TRADERS), answers[-1].told
    say("each trader's first order has filled")
    load = [threading.Thread(target=keep_ordering, args=(trader,), daemon=True) for trader in 2 * TRADERS]
    began, unhealthy = time.monotonic(), set()
    for thread in load:
        thread.start()
    while min((now := status())["tapes"], now["spare_sheets"]) < STOCK:
        assert time.monotonic() < began + 8 * STOCK, f"the reserve does not fill: {now}"
        unhealthy |= {alarm["name"] for alarm in now["alarms"]} & {"StockLow", "SlotsRefused"}
        unhealthy |= {f"{name}: {told}" for name in NODES if "stock" in (told := venue.health(name))}
        time.sleep(5)
    show_status()
    check(not unhealthy, f"the stock raises no alarm while it fills: {sorted(unhealthy)}")

    killed = time.monotonic()
    venue.kill(*NODES[3:])
    say("four nodes are killed")
    while (left := killed + SECONDS - time.monotonic()) > 0:
        time.sleep(min(left, 120))
        say(sum(it.is_fill() for it in between(killed, time.monotonic())), "fills in the outage so far")
        show_status()
    back, stride = time.monotonic(), status()["trades_every"]
    venue.start(*NODES[3:])
    check(venue.until(lambda: status()["trades_every"] == 1, 30), "every slot trades within 30 s of their return")
    time.sleep(max(0, back + 30 - time.monotonic()))
    low, healed = status()["tapes"], time.monotonic()
    time.sleep(60)
    ended = time.monotonic()
    stopping.set()
    for thread in load:
        thread.join()
    show_status()

    check_fills("while the reserve fills", began, killed, 1)
    lost = [it for it in between(killed, killed + TAKEOVER_SECONDS) if not it.is_fill()]
    check(len(lost) <= TAKEOVER_SLOTS * len(TRADERS), f"the takeover costs two slots at most: {len(lost)} orders")
    check_fills("early in the outage", killed + TAKEOVER_SECONDS, killed + min(SECONDS, STOCK // 4), 1)
    check(stride > 1, f"the stock is rationed: one slot in {stride} trades")
    check_fills("in all of the outage", killed + TAKEOVER_SECONDS, back, stride)
    check_fills("afterwards", healed, ended, 1)
    check(status()["tapes"] > low, "the stock grows again")
    for trader in TRADERS:
        held = OPENING_LOTS + sum(it.is_fill() for it in answers if it.trader == trader)
        check(venue.until(lambda it=trader, held=held: str(held) in lots(it).replace(",", ""), 30), f"{trader} holds {held} lots: {lots(trader)}")
    check(all(process.poll() is None for process in venue.running.values()), "no process has stopped by itself")
    say(f"FAIL: {'; '.join(failures)}" if failures else "PASS")
    sys.exit(bool(failures))

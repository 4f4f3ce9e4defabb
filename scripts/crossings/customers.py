"""Traders who send orders and blocks by Python and FIX, and write down all that they are told.

Every order and block has a limit of its own, so a fill shows whose it was even if a restore has lost its id.
"""
import contextlib
import itertools
import random
import re
import socket
import threading
import time
from collections import defaultdict
from collections.abc import Callable
from dataclasses import dataclass, field
from datetime import UTC, datetime
from decimal import Decimal
from typing import Any

from operators import FIX_PORT, FIX_TRADER, PRICES, TRADERS, Venue
from quillmark import Execution, InDoubt, Leg, QuillmarkError, Trader

BLOCK_TRADER = "trader3"
LOTS = {"ACME": Decimal(1), "BOLT": Decimal(1), "CORK": Decimal("0.00001")}
TICKS = {"ACME": Decimal("0.0001"), "BOLT": Decimal("0.0001"), "CORK": Decimal(10)}
Message = dict[int, str]


@dataclass
class Request:
    trader: str
    side: Any
    size: Decimal
    symbol: str
    limit: Decimal
    sent: float
    # The lots that its caller was last told of, once nothing more could fill. None if it was never told.
    told: Decimal | None = None
    ending: str = "open"
    ended: float = 0
    said: list[Any] = field(default_factory=list)

    def end(self, ending: str, told: Decimal | None) -> None:
        self.ending, self.told, self.ended = ending, told, time.time()


class Engine:
    """A FIX session that books each report once, by its ExecID, and logs on again after every cut."""

    def __init__(self, venue: Venue) -> None:
        self.venue, self.sent, self.expected, self.is_on = venue, 0, 1, False
        self.lock, self.seen = threading.Lock(), set[int]()
        self.reports: dict[str, Message] = {}
        self.breaches: list[str] = []

    def send(self, kind: str, fields: dict[int, object], number: int = 0) -> None:
        with self.lock:
            self.sent += not number
            head = {35: kind, 49: "ENGINE", 56: "QUILLMARK", 34: number or self.sent, 52: stamp()}
            body = "".join(f"{tag}={value}\x01" for tag, value in (head | fields).items())
            whole = f"8=FIX.4.4\x019={len(body)}\x01{body}".encode()
            self.link.sendall(whole + b"10=%03d\x01" % (sum(whole) % 256))

    def run(self) -> None:
        while True:
            with contextlib.suppress(OSError), socket.create_connection(("127.0.0.1", FIX_PORT)) as self.link:
                self.send("A", {98: 0, 108: 600, 789: self.expected, 554: (self.venue.folder / FIX_TRADER / "token").read_text().strip()})
                unread = ""
                while more := self.link.recv(1 << 16):
                    *whole, unread = re.split(r"\x0110=\d{3}\x01", unread + more.decode())
                    for text in whole:
                        self.take({int(tag): value for tag, value in (it.split("=", 1) for it in text.split("\x01"))})
            self.is_on = False
            time.sleep(0.3)

    def take(self, message: Message) -> None:
        with open(self.venue.folder / "fix.log", "a") as log:
            print(message, file=log)
        kind, number = message[35], int(message[34])
        is_new = number not in self.seen
        self.seen |= set(range(number, int(message[36]))) if kind == "4" else {number}
        self.expected = next(it for it in itertools.count(self.expected) if it not in self.seen)
        self.is_on |= kind == "A"
        if kind == "1":
            self.send("0", {112: message[112]})
        elif kind == "2":
            self.send("4", {43: "Y", 122: stamp(), 123: "Y", 36: self.sent + 1}, int(message[7]))
        elif kind == "8" and is_new:
            if message[17] in self.reports and message[150] != "I" and message.get(97) != "Y":
                self.breaches.append(f"a report came again with no flag: {message}")
            self.reports.setdefault(message[17] if message[150] != "I" else f"status {number}", message)


def stamp() -> str:
    return f"{datetime.now(UTC):%Y%m%d-%T.%f}"[:-3]


class Customers:
    def __init__(self, venue: Venue, seed: int) -> None:
        self.venue, self.seed, self.is_trading, self.numbers = venue, seed, True, itertools.count()
        self.symbols, self.engine = list(venue.symbols), Engine(venue)
        # The seconds after which a block over FIX is cancelled.
        self.patience = 90
        self.requests: list[Request] = []
        self.booked: dict[str, list[Execution]] = defaultdict(list)
        self.threads = [threading.Thread(target=self.trade, args=[name], daemon=True) for name in TRADERS]

    def start(self) -> None:
        threading.Thread(target=self.engine.run, daemon=True).start()
        for name in TRADERS:
            events = self.client(name).events().__enter__()
            threading.Thread(target=self.book, args=[name, events], daemon=True).start()
        for thread in self.threads:
            thread.start()

    def client(self, name: str) -> Trader:
        return Trader(self.venue.folder / name, patience=240)

    def book(self, name: str, events: Any) -> None:
        for event in events:
            if isinstance(event, Execution):
                self.booked[name].append(event)

    def trade(self, name: str) -> None:
        dice = random.Random(f"{self.seed} {name}")
        work: Callable[[Request, random.Random], None] = {BLOCK_TRADER: self.block, FIX_TRADER: self.fix_block}.get(name, self.order)
        while self.is_trading:
            symbol, side = dice.choice(self.symbols), dice.choice(["buy", "sell"])
            lots = dice.randint(250, 700) if name in (BLOCK_TRADER, FIX_TRADER) else dice.randint(1, 100)
            room = PRICES[symbol] / 100 + next(self.numbers) * TICKS[symbol]
            request = Request(name, side, lots * LOTS[symbol], symbol, PRICES[symbol] + (room if side == "buy" else -room), time.time())
            self.requests.append(request)
            try:
                work(request, dice)
            except InDoubt as doubt:
                request.end(f"in doubt: {doubt}", None)
            except QuillmarkError as refusal:
                request.end(f"{type(refusal).__name__}: {refusal}", None if request.said else Decimal(0))
                time.sleep(1)

    def order(self, request: Request, _: random.Random) -> None:
        client = self.client(request.trader)
        request.said.append(client.send(request.side, request.size, request.symbol, limit=request.limit))
        request.said.append(last := client.wait(request.said[0]))
        request.end(last.reason or last.state, Decimal(last.size if last.state == "filled" else 0))

    def block(self, request: Request, dice: random.Random) -> None:
        client = self.client(request.trader)
        leg = Leg(side=request.side, size=request.size, symbol=request.symbol, limit=request.limit, slice=100 * LOTS[request.symbol])
        request.said.append(client.send_parent(leg, over_seconds=dice.choice([None, None, 20])))
        if dice.random() < 0.2:
            time.sleep(dice.uniform(0, 4))
            client.cancel_parent(request.said[0])
        request.said.append(last := client.wait_parent(request.said[0]))
        request.end(f"block {last.state}: {last.why}", Decimal(last.legs[0].filled))

    def fix_block(self, request: Request, dice: random.Random) -> None:
        """Its status is asked for now and then, as docs/fix.md advises after a restore."""
        id, cancel_at = f"b{request.limit}", time.time() + dice.choice([dice.uniform(0, 4), *[self.patience] * 3])
        names = {11: id, 55: request.symbol, 54: 1 + (request.side == "sell")}
        while not self.engine.is_on:
            time.sleep(0.2)
        with contextlib.suppress(OSError):
            self.engine.send("D", {**names, 38: request.size, 40: 2, 44: request.limit, 59: 0, 111: 100 * LOTS[request.symbol], 60: stamp()})
        for tick in itertools.count(1):
            time.sleep(0.25)
            request.said = [it for it in list(self.engine.reports.values()) if id in (it.get(11), it.get(41))]
            if last := next((it for it in request.said if it[39] in "2489C"), None):
                request.end(f"FIX {last[39]}: {last.get(58)}", None if last[39] == "9" else Decimal(last[14]))
                time.sleep(last[39] == "8")
                return
            with contextlib.suppress(OSError):
                if self.engine.is_on and time.time() > cancel_at:
                    cancel_at += self.patience
                    self.engine.send("F", {**names, 11: f"c{tick}{id}", 41: id, 60: stamp()})
                elif self.engine.is_on and tick % 40 == 0:
                    self.engine.send("H", dict(names))

    def finish(self) -> None:
        self.is_trading, give_up = False, time.monotonic() + 100
        for thread in self.threads:
            thread.join(max(0, give_up - time.monotonic()))

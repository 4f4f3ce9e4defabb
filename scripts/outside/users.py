"""Traders, makers, the price feed and the custodian. Each runs on a thread, and writes all that it sees into the history."""
import http.client
import itertools
import json
import os
import random
import threading
import time

from .history import is_open, lost_disk, now, ticket
from .market import DAEMONS, MAKERS, POOR_TRADER, SYMBOLS, TRADERS, band, cents, money, sign
from .network import PORT, address

MOST_OPEN_ORDERS = 3


def in_background(work, *args):
    threading.Thread(target=work, args=args, daemon=True).start()


def fills_by_book(maker, fills):
    """A maker's listing, in the form of history["fills"]."""
    books = [f"{maker} {fill['slot']} {fill['symbol']} {fill['side']} {band(fill['lots'] / fill['orders'])}" for fill in fills]
    return [(book, [fill["orders"], fill["lots"], cents(fill["price"]), books.count(book)]) for book, fill in zip(books, fills)]


class Users:
    def __init__(self, venue, history, seed):
        self.venue, self.history, self.seed = venue, history, seed
        self.prices, self.is_trading, self.is_watching = dict(SYMBOLS), True, True

    def call(self, daemon, path, body=None):
        """The HTTP status, or 0 if there was no answer, and the answer."""
        began, link = now(), http.client.HTTPConnection(address(daemon), PORT, timeout=25)
        try:
            token = (self.venue.folder / daemon / "token").read_text().strip()
            link.request("POST" if body else "GET", f"/v1/{path}", body and json.dumps(body), {"Authorization": f"Bearer {token}"})
            reply = link.getresponse()
            code, answer = reply.status, json.loads(reply.read())
        except (OSError, http.client.HTTPException) as error:
            code, answer = 0, repr(error)
        link.close()
        is_listing = code == 200 and "count=" in path
        self.history["calls"].append([began, now(), daemon, path, body, code, "..." if is_listing else answer])
        return code, answer

    def listing(self, daemon, count):
        """A trader's latest orders or a maker's latest fills, or None."""
        code, items = self.call(daemon, f"{'fills' if daemon in MAKERS else 'orders'}?count={count}")
        return items if code == 200 else None

    def start(self):
        for daemon in DAEMONS:
            in_background(self.watch, daemon)
        for trader in TRADERS:
            in_background(self.trade, trader)
        in_background(self.transfer)

    def feed_prices(self):
        """Prices move every three seconds, and so far that a fill's price shows which reference it came from."""
        for tick in itertools.count():
            self.prices = {symbol: first + first * (tick // 6 * 7 % 23) // 100 for symbol, first in SYMBOLS.items()}
            (self.venue.folder / "feed.new").write_text("".join(f"{it} {money(price)}\n" for it, price in self.prices.items()))
            os.replace(self.venue.folder / "feed.new", self.venue.folder / "feed")
            self.history["prices"].append([now(), self.prices])
            fell_asleep = now()
            time.sleep(0.5)
            self.history["own_lag"] = max(self.history["own_lag"], now() - fell_asleep - 0.5)

    def watch(self, daemon):
        while self.is_watching:
            code, status = self.call(daemon, "status")
            items = self.listing(daemon, 200 if daemon in MAKERS else 12)
            if code == 200 and items is not None and self.is_watching:
                orders = [[item["slot"], item["state"]] for item in items] if daemon in TRADERS else []
                view = {"at": now(), "daemon": daemon, "sent": status["sent"], "settled": status["settled"], "orders": orders,
                        "alarm": status["alarm"] or status["halted"]}
                self.history["views"].append(view)
                if daemon in MAKERS:
                    self.note_fills(daemon, items)
            time.sleep(0.45)

    def note_fills(self, maker, fills):
        for book, report in fills_by_book(maker, fills):
            reports = self.history["fills"].setdefault(book, [])
            if report not in reports:
                reports.append(report)

    def draw_order(self, dice, name):
        """Most orders crowd one book, and half have limits close to the quotes."""
        symbol, side = dice.choices(list(SYMBOLS), [8, 2, 1])[0], dice.choices(["buy", "sell"], [3, 1])[0]
        size = dice.randint(*dice.choices([(1, 100), (101, 1000), (1001, 10_000), (10_001, 20_000)], [60, 30, 8, 2])[0])
        room_bps = dice.choice([-10, 8, 20, 30, 2500, 2500, 2500, 2500]) * sign(side)
        return {"id": name, "side": side, "size": size, "symbol": symbol,
                "limit": money(self.prices[symbol] * (10_000 + room_bps) // 10_000), "retry_slots": dice.choice([0, 0, 0, 0, 0, 3])}

    def trade(self, trader):
        """The first trader orders in nearly every slot, and the others less and less often."""
        dice, rate, own = random.Random(f"{self.seed} {trader}"), 0.9 / (1 + TRADERS.index(trader) / 5), []
        while self.is_trading:
            request = self.draw_order(dice, f"{trader}-{len(own)}")
            pause, repeats = 1.1 if trader == TRADERS[0] else dice.expovariate(rate), dice.random() < 0.2
            while self.is_trading and sum(map(is_open, own)) >= MOST_OPEN_ORDERS:
                time.sleep(0.1)
            sent = now()
            while (reply := self.call(trader, "orders", request))[0] not in (200, 201):
                time.sleep(0.25)
            own.append({"trader": trader, "request": request, "sent": sent, "seen": [[now(), reply[1]]], "forgotten": False})
            self.history["orders"][request["id"]] = own[-1]
            in_background(self.follow, own[-1], repeats)
            time.sleep(pause)

    def follow(self, order, repeats):
        """Until the daemon has no more to say. The same request may then be sent again, which must trade nothing."""
        trader, request = order["trader"], order["request"]
        while not ticket(order)["done"]:
            code, answer = self.call(trader, f"orders/{request['id']}?after={ticket(order)['revision']}")
            if not self.is_watching:
                return
            if code == 404:
                order["forgotten"] = True
                return
            if code == 200:
                order["seen"].append([now(), answer])
            else:
                time.sleep(0.1)
        # An id lasts only as long as the daemon's folder.
        if repeats and not lost_disk(self.history, trader, order["sent"], now()):
            code, answer = self.call(trader, "orders", request)
            if code in (200, 201):
                order["seen"].append([now(), answer])

    def transfer(self):
        """The custodian deposits and withdraws by turns. It gives each numbered command until that has succeeded twice."""
        def insist(*args):
            while (said := self.venue.command(*args)) is None:
                time.sleep(1)
            return said

        dice, number = random.Random(self.seed), self.venue.status()["next_instruction"]
        while self.is_trading:
            account, amount = dice.choice([name for name in DAEMONS if name != POOR_TRADER]), dice.randint(1, 10**6)
            is_withdrawal = number % 2 == 1
            transfer = {"account": account, "amount": -amount if is_withdrawal else amount, "began": now(), "done": None}
            self.history["transfers"].append(transfer)
            command = ["deposit", account, money(amount), "cash", "--number", number]
            if is_withdrawal:
                consent = insist("consent", account, "withdraw", money(amount), "cash", "--number", number)
                (self.venue.folder / "consent").write_text(consent)
                command = ["withdraw", account, money(amount), "cash", "--consent", "consent"]
            for _ in range(2):
                insist("custodian", "custodian", *command)
            transfer["done"] = now()
            number += 1
            time.sleep(8)

"""Traders who use a desk's controls, as docs/desk.md gives them: limits, cancels, replacements, blocks and lists."""
import itertools
import random
import time
from typing import Any

from .history import error, lost_disk, now, ticket
from .market import SLICER, SYMBOLS, TRADERS, money
from .users import Users, in_background

Json = dict[str, Any]
Reply = tuple[int, Any]
EMPTY = {"": ""}
NOT_KNOWN = (404, 409)


class DeskUsers(Users):
    def call(self, daemon: str, path: str, body: Json | None = None) -> Reply:
        """A replacement cannot be sent again as a plain order, so it is looked up instead."""
        if path == "orders" and body and any(body["id"] == new for _, _, new, _ in self.history["cancels"]):
            return super().call(daemon, f"orders/{body['id']}")
        return super().call(daemon, path, body)

    def submit(self, trader: str, request: Json) -> Reply:
        """An order that is over a limit gives way to a smaller one, so that the desk stays close to that limit."""
        code, answer = super().submit(trader, dict(request))
        if error(answer) == "over_limit":
            dice = random.Random(f"{self.seed} {request}")
            request |= {"id": f"{request['id'].split('.')[0]}.{dice.randrange(10**6)}", "size": max(1, min(request["size"] // 3, 400)),
                        "side": dice.choice(["buy", "buy", "sell"])}
        return code, answer

    def follow(self, order: Json, repeats: bool) -> None:
        if order["trader"] not in (TRADERS[0], SLICER) and len(order["seen"]) == 1:
            in_background(self.meddle, order)
        super().follow(order, repeats)

    def adopt(self, trader: str, request: Json, sent: float, said: Json, is_forgotten: bool = False) -> None:
        """Records an order that the daemon made by itself."""
        order = {"trader": trader, "request": request, "sent": sent, "seen": [[now(), said]], "forgotten": is_forgotten, "twins": 0}
        self.history["orders"][request["id"]] = order
        in_background(super().follow, order, False)

    def meddle(self, order: Json) -> None:
        """Half of all orders are cancelled or replaced within three seconds."""
        trader, request = order["trader"], order["request"]
        dice = random.Random(f"{self.seed} {request['id']}")
        if dice.random() < 0.5:
            return
        time.sleep(dice.uniform(0, 3))
        new = request | {"id": request["id"] + "r", "size": request["size"] + 1} if dice.random() < 0.5 else None
        sent, (code, answer) = now(), self.call(trader, f"orders/{request['id']}/{'replace' if new else 'cancel'}", new or EMPTY)
        is_answered = code in (200, 201)
        self.history["cancels"].append([sent, request["id"], new and new["id"], answer["result"] if is_answered else error(answer)])
        while new and self.is_watching:
            code, said = self.call(trader, f"orders/{new['id']}")
            if code == 200:
                self.adopt(trader, new, sent, said)
            elif code not in NOT_KNOWN:
                time.sleep(0.25)
                continue
            elif lost_disk(self.history, trader, sent, now()):
                unknown = ticket(order) | new | {"state": "unknown", "done": False, "price": None, "reason": None}
                self.adopt(trader, new, sent, unknown, is_forgotten=True)
            elif is_answered and answer["replacement"]:
                self.history["breaches"].append(["an id is safe", f"the replacement {new['id']} was confirmed, and is not known"])
            return

    def trade(self, trader: str) -> None:
        if trader != SLICER:
            super().trade(trader)
            return
        in_background(self.watch_slices)
        dice = random.Random(f"{self.seed} {trader}")
        for number in itertools.takewhile(lambda _: self.is_trading, itertools.count()):
            self.work(self.draw_parent(dice, number), cancel_at=now() + dice.uniform(0, 20))

    def draw_parent(self, dice: random.Random, number: int) -> Json:
        """A block, or a list. Each leg's limit is its own, so the venue's record shows whose a slice was."""
        buy = {"side": "buy", "symbol": "ACME", "limit": money(2 * SYMBOLS["ACME"] + number)}
        sale = {"side": "sell", "symbol": "BOLT", "limit": money(SYMBOLS["BOLT"] // 2 - number)}
        legs = [{**leg, "size": dice.randint(150, 450), "slice": dice.choice([70, 100, 200])} for leg in dice.choice([[buy], [buy, sale]])]
        return {"id": f"{SLICER}-{number}", "legs": legs, "slots": 8}

    def work(self, request: Json, cancel_at: float) -> None:
        """Follows a parent to its end. After every break it is sent again, which must never add to what it trades."""
        parent: Json = {"request": request, "sent": now(), "seen": []}
        self.history["parents"].append(parent)
        path, code = f"parents/{request['id']}", 0
        while self.is_watching:
            code, said = self.call(SLICER, path) if code in (200, 201) else self.call(SLICER, "parents", request)
            if code in (200, 201):
                parent["seen"].append([now(), said["state"], [leg["filled"] for leg in said["legs"]]])
            if error(said) == "id_in_use" or code in (200, 201) and said["state"] in ("filled", "stopped"):
                return
            if now() > cancel_at or not self.is_trading:
                self.call(SLICER, f"{path}/cancel", EMPTY)
            time.sleep(0.25)

    def watch_slices(self) -> None:
        while self.is_watching:
            for said in self.listing(SLICER, 4) or []:
                if said["parent"] and said["id"] not in self.history["orders"] and not said["id"].startswith("found:"):
                    sent = next(it["sent"] for it in self.history["parents"] if it["request"]["id"] == said["parent"])
                    self.adopt(SLICER, {"id": said["id"]}, sent, said)
            time.sleep(0.05)

    def ask_again(self, trader: str, backed_up_at: float) -> None:
        """A slice was never the caller's to send."""
        if trader != SLICER:
            super().ask_again(trader, backed_up_at)

"""Traders whose programs use the Python client, as docs/trading.md gives it. It needs `pip install ./python`."""
import logging
import random
import time
from typing import Any

from quillmark import Execution, InDoubt, QuillmarkError, Trader

from .history import is_open, now
from .market import PYTHON_TRADERS
from .users import MOST_OPEN_ORDERS, Users, by_its_try, in_background

Json = dict[str, Any]

logging.getLogger("quillmark").setLevel(logging.ERROR)


class LibraryUsers(Users):
    def trade(self, trader: str) -> None:
        """The client makes the ids, and repeats the calls. An order that it says it did not take is not recorded, so must never fill."""
        if trader not in PYTHON_TRADERS:
            super().trade(trader)
            return
        dice, own = random.Random(f"{self.seed} {trader}"), list[Json]()
        events = Trader(self.venue.folder / trader).events().__enter__()
        in_background(self.book, self.history.setdefault("executions", {}).setdefault(trader, []), events)
        while self.is_trading:
            time.sleep(0.05)
            if sum(map(is_open, own[-100:])) < MOST_OPEN_ORDERS and (order := self.send(trader, dice)):
                own.append(order)
                self.history["orders"][order["request"]["id"]] = order
                in_background(self.follow, order, False)

    def book(self, booked: list[Any], events: Any) -> None:
        for event in events:
            if isinstance(event, Execution):
                booked.append([event.slot, event.symbol, event.side, event.lots, f"{event.price:.2f}"])

    def send(self, trader: str, dice: random.Random) -> Json | None:
        """An order in doubt is sent again under the error's id, unless its daemon has found it among those that its records lost."""
        request, sent, doubted = self.draw_order(dice, trader), now(), None
        client = Trader(self.venue.folder / trader, patience=dice.choice([0.5, 30]))
        while self.is_watching:
            began = now()
            try:
                said = by_its_try(client.send(**request | {"id": doubted}).model_dump(mode="json"))
            except InDoubt as doubt:
                doubted = doubt.id
                said = self.found_instead(trader, {"id": doubted}, doubt)
            except QuillmarkError as refusal:
                self.history["calls"].append([began, now(), trader, "orders", request, 0, repr(refusal)])
                said = None
            if said:
                return {"trader": trader, "request": request | {"id": said["id"]}, "sent": sent, "seen": [[now(), said]], "forgotten": False}
            if not doubted:
                break
            time.sleep(0.25)
        return None

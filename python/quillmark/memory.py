"""What a subscriber has been told, so that a new connection can tell it the rest and nothing twice.

A restored backup gives out numbers and revisions again, and finds lost orders under other ids. So a fill is known by its
slot, which no restore changes.
"""

from abc import ABC, abstractmethod
from collections import Counter
from collections.abc import Callable, Hashable, Iterator
from typing import Any

from .errors import Refused
from .link import Link
from .models import Balances, Event, Execution, Fill, Order, Parent, Quotes, Quoting, Status

PAGE = 1000
Row = dict[str, Any]
STATES: dict[str, type[Status | Balances | Quotes | Quoting]] = {
    "status": Status,
    "balances": Balances,
    "quotes": Quotes,
    "rules": Quoting,
}


class Memory(ABC):
    """What traders and makers share."""

    def __init__(self, link: Link) -> None:
        self.link = link
        self.is_new = True
        self._states: dict[str, Event] = {}
        self._oldest: Row = {"number": 0, "slot": 0}

    @abstractmethod
    async def catch_up(self, is_halted: bool) -> list[Event]:
        """What is new in the records. Call it once a stream is open. If it fails, nothing counts as told."""

    def hear(self, kind: str, row: Row) -> Iterator[Event]:
        """What is new in a message."""
        if kind in STATES and (state := STATES[kind].model_validate(row)) != self._states.get(kind):
            self._states[kind] = state
            yield state

    def is_forgotten(self, row: Row) -> bool:
        """Whether it is from before the page of history that the subscription began with."""
        return bool(row["number"] < self._oldest["number"] and row["slot"] <= self._oldest["slot"])

    async def read_back(self, path: str, is_enough: Callable[[Row], bool]) -> list[Row]:
        """The history from a page with such a row on, oldest first."""
        rows = page = await self.link.get(path, count=PAGE)
        if self.is_new and len(page) == PAGE:
            self._oldest = page[-1]
        while len(page) == PAGE and not self.is_new and not any(map(is_enough, page)):
            page = await self.link.get(path, count=PAGE, before=page[-1]["number"])
            rows = rows + page
        return list(reversed(rows))


def progress(order: Row) -> tuple[int, int]:
    """It only rises, though a restore takes a revision back, or makes an ended order unknown again."""
    stage = {"queued": 0, "placed": 0, "unknown": 0, "void": 3}.get(order["state"], 1 + order["done"])
    return stage, 0 if stage else order["revision"]


class TradersMemory(Memory):
    def __init__(self, link: Link) -> None:
        super().__init__(link)
        self._progress: dict[str, tuple[int, int]] = {}
        self._ids: dict[int, str] = {}
        self._undone: set[int] = set()
        self._fills: dict[int, Execution] = {}
        self._parents: dict[str, Parent] = {}

    async def catch_up(self, is_halted: bool) -> list[Event]:
        def is_enough(row: Row) -> bool:
            number = row["number"]
            return not is_halted and self._ids.get(number) == row["id"] and number <= min(self._undone, default=number)

        working = await self.link.get("working")
        orders = {row["id"]: row for row in working[::-1] + await self.read_back("orders", is_enough)}
        parents = {row["id"]: row for row in await self.link.get("parents")}
        changed = {id for id, parent in self._parents.items() if parent.working}
        if not self.is_new:
            changed |= {row["parent"] for row in orders.values() if row["parent"] and self._is_news(row)}
        for id in sorted(changed - parents.keys()):
            try:
                parents[id] = await self.link.once("GET", f"parents/{id}")
            except Refused as refusal:
                # A backup may lack it.
                if refusal.code not in ("not_found", "id_in_use", "not_ready"):
                    raise

        events: list[Event] = []
        self._undone.clear()
        self._progress.update({row["id"]: (0, 0) for row in working if row["id"] not in self._progress and self.is_new})
        for row in sorted(orders.values(), key=lambda row: (row["slot"], row["number"])):
            is_past = self.is_new and row["id"] not in self._progress
            news = list(self.hear("order", row))
            events += [] if is_past else news
        self.is_new = False
        return events + [event for row in parents.values() for event in self.hear("parent", row)]

    def hear(self, kind: str, row: Row) -> Iterator[Event]:
        if kind == "order":
            yield from self._hear_order(row)
        elif kind == "parent":
            yield from self._hear_parent(Parent.model_validate(row))
        else:
            yield from super().hear(kind, row)

    def _is_news(self, row: Row) -> bool:
        told = self._progress.get(row["id"])
        return progress(row) > told if told else row["state"] == "void" or not self.is_forgotten(row)

    def _hear_order(self, row: Row) -> Iterator[Event]:
        self._ids[row["number"]] = row["id"]
        (self._undone.discard if row["done"] else self._undone.add)(row["number"])
        if not self._is_news(row):
            return
        self._progress[row["id"]] = progress(row)
        order = Order.model_validate(row)
        yield order
        told, void = self._fills.get(order.slot), order.state == "void"
        if order.price is not None and (told is None or void > told.void):
            terms = {"id": (told or order).id, "lots": order.size, "void": void}
            self._fills[order.slot] = Execution.model_validate(row | terms)
            yield self._fills[order.slot]

    def _hear_parent(self, parent: Parent) -> Iterator[Event]:
        told = self._parents.get(parent.id)
        if told is None or told.working and (not parent.working or parent.revision > told.revision):
            self._parents[parent.id] = parent
            yield parent


def terms(fill: Row) -> Hashable:
    return tuple(fill[name] for name in ("slot", "symbol", "side", "orders", "lots", "price", "void"))


class MakersMemory(Memory):
    """Two bands' fills in one slot can look alike, so each kind is counted."""

    def __init__(self, link: Link) -> None:
        super().__init__(link)
        self._records: dict[int, Hashable] = {}
        self._recorded: Counter[Hashable] = Counter()
        self._told: Counter[Hashable] = Counter()

    async def catch_up(self, is_halted: bool) -> list[Event]:
        rules = await self.link.get("rules")
        rows = await self.read_back("fills", lambda it: not is_halted and self._records.get(it["number"]) == terms(it))
        first = rows[0]["number"] if rows else 0
        self._records = {number: kind for number, kind in self._records.items() if number < first}
        self._recorded = Counter(self._records.values())
        fills = [event for row in rows for event in self.hear("fill", row) if not self.is_new]
        self.is_new = False
        return [*fills, *self.hear("rules", rules)]

    def hear(self, kind: str, row: Row) -> Iterator[Event]:
        if kind != "fill":
            yield from super().hear(kind, row)
        elif self._is_unrecorded(row):
            own = self._records[row["number"]] = terms(row)
            self._recorded[own] += 1
            if self._recorded[own] > self._told[own]:
                self._told[own] += 1
                yield Fill.model_validate(row)

    def _is_unrecorded(self, row: Row) -> bool:
        if row["void"]:
            return self._records.get(row["number"]) != terms(row)
        return row["number"] not in self._records and not self.is_forgotten(row)

"""What a subscriber has been told, so that a new connection can tell it the rest and nothing twice.

A restored backup gives out ids, numbers and revisions again, and finds lost orders under other ids. So a fill is known by
its slot alone, which no restore changes. It is news if it is untold, and is either later than the slot that was settled
when the subscription began, or of an order that was working then. For a maker's fill that is the slot whose result told of
it, which comes after the one in which it traded. Numbers serve only for paging.

A backup may also lack an order or a parent that was working. That ends once the daemon can answer for its id, and after any
fill that the daemon has found by then.
"""

from abc import ABC, abstractmethod
from collections import Counter
from collections.abc import Callable, Hashable, Iterable, Iterator
from typing import Any

from .errors import Refused
from .link import Link, path_of
from .models import Balances, Event, Execution, Fill, Order, Parent, Quotes, Quoting, Status

PAGE = 1000
SLOTS_IN_FLIGHT = 2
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
        self._is_new = True
        self._began = 0
        self._due: int | None = None
        self._earlier_halts = 0
        self._states: dict[str, Event] = {}

    async def catch_up(self, status: Row) -> list[Event]:
        """What is new in the records. Call it once a stream is open, which brings whatever they still lack.

        If it fails, nothing counts as told.
        """
        if self._is_new:
            self._begin(status)
        events = await self._read(
            status["halted"] is not None or status["earlier_halts"] != self._earlier_halts, status
        )
        self._is_new, self._earlier_halts = False, status["earlier_halts"]
        return events

    def _begin(self, status: Row) -> None:
        """A restored daemon has yet to read fills that its earlier life gave out, and those are no news."""
        sent, settled = status["sent"], status["settled"]
        if self._due is None and sent is not None:
            self._due = max(sent - SLOTS_IN_FLIGHT, settled or 0)
        due = self._due if status["halted"] is None else settled
        if due is None or settled is None or settled < due:
            raise Refused("not_ready", "the daemon lacks the latest verdicts, so it cannot tell old fills from new")
        self._began = due

    async def follow_up(self, status: Row) -> list[Event]:
        """What no message will bring. Call it with each status that the stream gives."""
        return []

    @abstractmethod
    async def _read(self, may_be_void: bool, status: Row) -> list[Event]:
        """With `may_be_void`, a halt of the venue may have undone a fill of any age."""

    def hear(self, kind: str, row: Row) -> Iterator[Event]:
        """What is new in a message."""
        if kind in STATES and (state := STATES[kind].model_validate(row)) != self._states.get(kind):
            self._states[kind] = state
            yield state

    async def _read_back(self, path: str, is_enough: Callable[[list[Row]], bool]) -> list[Row]:
        """The history from such a page on, oldest first."""
        page: list[Row] = await self.link.get(path, partial="true", count=PAGE)
        rows = list(page)
        while len(page) == PAGE and not self._is_new and not is_enough(page):
            page = await self.link.get(path, partial="true", count=PAGE, before=page[-1]["number"])
            rows += page
        return rows[::-1]


def identity(order: Row) -> tuple[str, int]:
    """An id that a backup lacks can be taken again, for another order."""
    return order["id"], order["taken_ms"]


def progress(order: Row) -> tuple[int, int]:
    """It only rises, though a restore takes a revision back, or makes an ended order unknown again."""
    stage = {"queued": 0, "placed": 0, "unknown": 0, "void": 3}.get(order["state"], 1 + order["done"])
    return stage, 0 if stage else order["revision"]


def is_pending(answer: Row | Refused) -> bool:
    return isinstance(answer, Refused) and answer.code == "not_ready"


class TradersMemory(Memory):
    def __init__(self, link: Link) -> None:
        super().__init__(link)
        self._progress: dict[tuple[str, int], tuple[int, int]] = {}
        self._awaited: set[tuple[str, int]] = set()
        self._numbered: dict[int, tuple[str, int]] = {}
        self._undone: set[int] = set()
        self._fills: dict[int, Execution] = {}
        self._parents: dict[str, Parent] = {}
        # Of parents, and only on this connection.
        self._revisions: dict[str, int] = {}
        # The orders that were working when they were last told, by id.
        self._working: dict[str, Order] = {}
        # The paths of those, and of parents, that the daemon could not answer for yet.
        self._unanswered: list[str] = []

    async def _ask(self, paths: Iterable[str]) -> dict[str, Row | Refused]:
        """For each order or parent, its row, or else why the records lack it."""
        answers: dict[str, Row | Refused] = {}
        for path in paths:
            try:
                answers[path] = await self.link.once("GET", path)
            except Refused as refusal:
                if refusal.code not in ("not_found", "id_in_use", "not_ready"):
                    raise
                answers[path] = refusal
        return answers

    async def follow_up(self, status: Row) -> list[Event]:
        answers = await self._ask(self._unanswered)
        return [] if all(map(is_pending, answers.values())) else await self.catch_up(status)

    async def _read(self, may_be_void: bool, status: Row) -> list[Event]:
        def is_enough(page: list[Row]) -> bool:
            known = [row["number"] for row in page if self._numbered.get(row["number"]) == identity(row)]
            return not may_be_void and bool(known) and all(known[-1] <= number for number in self._undone)

        watched: dict[str, Order | Parent] = {path_of("orders", id): it for id, it in self._working.items()}
        watched |= {path_of("parents", id): it for id, it in self._parents.items() if it.working}
        # These come first, so the lists have every fill that they rest on.
        answers = await self._ask(watched)
        working = await self.link.get("working", partial="true")
        orders = {row["id"]: row for row in working[::-1] + await self._read_back("orders", is_enough)}
        parents = {row["id"]: row for row in await self.link.get("parents", partial="true")}
        changed = {id for id, parent in self._parents.items() if parent.working}
        if not self._is_new:
            changed |= {row["parent"] for row in orders.values() if row["parent"] and self._is_news(row)}
        others = await self._ask(path_of("parents", id) for id in sorted(changed - parents.keys()))
        parents |= {row["id"]: row for row in others.values() if not isinstance(row, Refused)}

        events: list[Event] = []
        self._undone.clear()
        self._revisions.clear()
        if self._is_new:
            self._awaited = set(map(identity, working))
        for row in sorted(orders.values(), key=lambda row: (row["slot"], row["number"])):
            news = list(self.hear("order", row))
            if self._is_new and self._is_past(row):
                self._progress[identity(row)] = progress(row)
            else:
                events += news
        events += [event for row in parents.values() for event in self.hear("parent", row)]
        lacking = {
            path: answer
            for path, answer in answers.items()
            if isinstance(answer, Refused)
            and watched[path].id not in (orders if isinstance(watched[path], Order) else parents)
        }
        self._unanswered = [path for path, refusal in lacking.items() if is_pending(refusal)]
        return events + [self._end(watched[path], it) for path, it in lacking.items() if not is_pending(it)]

    def _end(self, told: Order | Parent, refusal: Refused) -> Order | Parent:
        """For one that the records lack. `not_found` means that it has not traded."""
        never_traded = refusal.code == "not_found"
        why = "the daemon's records were put back or lost, and it had not traded" if never_traded else refusal.message
        ending = {"why": why, "revision": told.revision + 1}
        if isinstance(told, Parent):
            self._parents[told.id] = told.model_copy(update=ending | {"state": "stopped" if never_traded else "forgotten"})
            return self._parents[told.id]
        order = told.model_copy(update=ending | {"state": "unfilled" if never_traded else "forgotten", "done": True})
        self._progress[order.id, order.taken_ms] = progress(order.model_dump())
        del self._working[order.id]
        return order

    def hear(self, kind: str, row: Row) -> Iterator[Event]:
        if kind == "order":
            yield from self._hear_order(row)
        elif kind == "parent":
            yield from self._hear_parent(Parent.model_validate(row))
        else:
            yield from super().hear(kind, row)

    def _is_past(self, row: Row) -> bool:
        return row["slot"] <= self._began and identity(row) not in self._awaited

    def _is_news(self, row: Row) -> bool:
        told = self._progress.get(identity(row))
        return progress(row) > told if told else row["state"] == "void" or not self._is_past(row)

    def _hear_order(self, row: Row) -> Iterator[Event]:
        self._numbered[row["number"]] = identity(row)
        (self._undone.discard if row["done"] else self._undone.add)(row["number"])
        if self._is_news(row):
            self._progress[identity(row)] = progress(row)
            order = self._working[row["id"]] = Order.model_validate(row)
            if not order.working:
                del self._working[order.id]
            yield order
        if row["price"] is not None:
            yield from self._hear_fill(row)

    def _hear_fill(self, row: Row) -> Iterator[Event]:
        told, void = self._fills.get(row["slot"]), row["state"] == "void"
        if void > told.void if told else void or not self._is_past(row):
            terms = {"id": told.id if told else row["id"], "lots": row["size"], "void": void}
            self._fills[row["slot"]] = Execution.model_validate(row | terms)
            yield self._fills[row["slot"]]

    def _hear_parent(self, parent: Parent) -> Iterator[Event]:
        if parent.revision < self._revisions.get(parent.id, 0):
            return
        self._revisions[parent.id] = parent.revision
        if parent != self._parents.get(parent.id):
            self._parents[parent.id] = parent
            yield parent


def told_in(fill: Row) -> int:
    """The slot whose result told of a maker's fill. Until format 3 that was the fill's own."""
    slot: int = fill["slot"] if fill.get("told_in") is None else fill["told_in"]
    return slot


def terms(fill: Row) -> Hashable:
    """A successor's report of a fill differs from the one that a halt undid only in where it was told."""
    return told_in(fill), *(fill[name] for name in ("slot", "symbol", "side", "orders", "lots", "price", "void"))


class MakersMemory(Memory):
    """Two bands' fills in one slot can look alike, so each kind is counted."""

    def __init__(self, link: Link) -> None:
        super().__init__(link)
        self._records: dict[int, Hashable] = {}
        self._recorded: Counter[Hashable] = Counter()
        self._told: Counter[Hashable] = Counter()

    async def _read(self, may_be_void: bool, status: Row) -> list[Event]:
        # An untold fill can lie below a known one only in the place of an old fill, which is then missing or has moved.
        is_reordered = status["missing_slots"] > 0

        def is_enough(page: list[Row]) -> bool:
            nonlocal is_reordered
            others = [row for row in page if self._records.get(row["number"]) != terms(row)]
            is_reordered |= any(
                row["number"] >= lowest and (told_in(row) <= self._began or terms(row) in self._told) for row in others
            )
            return not may_be_void and not is_reordered and len(others) < len(page)

        lowest = min(self._records, default=0)
        rules = await self.link.get("rules")
        rows = await self._read_back("fills", is_enough)
        first = rows[0]["number"] if rows else 0
        self._records = {number: kind for number, kind in self._records.items() if number < first}
        self._recorded = Counter(self._records.values())
        heard = [(told_in(row), event) for row in rows for event in self.hear("fill", row)]
        fills = [event for slot, event in heard if not self._is_new or slot > self._began]
        return [*fills, *self.hear("rules", rules)]

    def hear(self, kind: str, row: Row) -> Iterator[Event]:
        if kind != "fill":
            yield from super().hear(kind, row)
        elif self._records.get(row["number"]) != terms(row) and (row["void"] or row["number"] not in self._records):
            own = self._records[row["number"]] = terms(row)
            self._recorded[own] += 1
            if self._recorded[own] > self._told[own] and (row["void"] or told_in(row) > self._began):
                self._told[own] += 1
                yield Fill.model_validate(row)

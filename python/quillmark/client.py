"""The calls of a trader and of a maker."""

import datetime
import os
import time
from collections.abc import Iterable, Iterator
from itertools import chain
from typing import Any, Literal, TypeVar

from pydantic import TypeAdapter

from .events import AsyncEvents
from .link import Link, path_of
from .memory import MakersMemory, TradersMemory
from .models import (
    Activity,
    Answer,
    Balances,
    Cancellation,
    Fill,
    Leg,
    Limit,
    Number,
    Order,
    Parent,
    Preview,
    Quotes,
    Quoting,
    Request,
    Rule,
    Side,
    Sides,
    Status,
    Trade,
)
from .numerals import decimal

A = TypeVar("A", bound=Answer)


def each(kind: type[A], rows: list[Any]) -> list[A]:
    return [kind.model_validate(row) for row in rows]


def in_json(requests: Iterable[Request]) -> list[Any]:
    return [request.model_dump(exclude_none=True) for request in requests]


def id_of(named: str | Order | Parent) -> str:
    return named if isinstance(named, str) else named.id


class AsyncDaemon:
    """A daemon, named by its folder, or by its address and a token. The defaults are those of the command line.

    A call that is safe to repeat is repeated for `patience` seconds while the daemon is away, busy or not ready.
    """

    def __init__(
        self, daemon: str | os.PathLike[str] | None = None, *, token: str | None = None, patience: float = 30
    ) -> None:
        self._link = Link(daemon, token, patience)

    async def status(self) -> Status:
        """Whether it is ready, and the venue's symbols and decimals."""
        return Status.model_validate(await self._link.get("status"))

    async def balances(self) -> Balances:
        """What the account holds."""
        return Balances.model_validate(await self._link.get("balances"))

    async def quotes(self) -> Quotes:
        """The references, with the spreads that makers publish or recent fills paid. None is firm. Asking tells nobody."""
        return Quotes.model_validate(await self._link.get("quotes"))

    async def trades(self, date: datetime.date | str | None = None, *, partial: bool = False) -> list[Trade]:
        """Every fill so far of a day of UTC, by default today. With `partial`, only those that the daemon has."""
        return list(await self.each_trade(date, partial=partial))

    async def each_trade(self, date: datetime.date | str | None = None, *, partial: bool = False) -> Iterator[Trade]:
        """The same one at a time, for a day that is too long to hold in memory. Over 16 MB wait in a temporary file."""
        day = str(date or datetime.datetime.now(datetime.UTC).date())
        pieces = await self._link.table("trades", date=day, partial=str(partial).lower())
        return chain.from_iterable(map(TypeAdapter(list[Trade]).validate_json, pieces))


class AsyncTrader(AsyncDaemon):
    """A trader's daemon. An order is named by its id, or by any `Order` that it has been."""

    async def new_id(self) -> str:
        """An id that even a daemon with an old or empty disk takes. Store it first, if your program may crash."""
        return await self._link.new_id()

    async def send(
        self, side: Side, size: Number, symbol: str, *, limit: Number, retry_slots: int = 0, id: str | None = None
    ) -> Order:
        """Sends an order, and returns once it is on the daemon's disk. From then on it may fill."""
        terms = {"side": side, "size": size, "symbol": symbol, "limit": decimal(limit), "retry_slots": retry_slots}
        return Order.model_validate(await self._link.place("orders", terms, id))

    async def order(self, order: str | Order) -> Order:
        """How an order stands."""
        return Order.model_validate(await self._link.about("GET", "orders", id_of(order)))

    async def wait(self, order: str | Order, *, proof: bool = False) -> Order:
        """Waits for an order's outcome, and if asked for its proof too."""
        now = await self.order(order)
        while now.working or (proof and not now.done):
            now = Order.model_validate(await self._link.about("GET", "orders", now.id, after=now.revision))
        return now

    async def working(self, *, partial: bool = False) -> list[Order]:
        """Every order that may still fill, newest first. With `partial` the list may be short."""
        return each(Order, await self._link.get("working", partial=str(partial).lower()))

    async def history(self, count: int = 100, *, before: int | None = None, partial: bool = False) -> list[Order]:
        """Up to 1,000 orders with numbers below `before`, newest first. With `partial` the list may be short."""
        return each(Order, await self._link.get("orders", count=count, before=before, partial=str(partial).lower()))

    async def cancel(self, order: str | Order) -> Cancellation:
        """Cancels an order, or the one that has replaced it."""
        return Cancellation.model_validate(await self._link.about("POST", "orders", id_of(order), "/cancel"))

    async def cancel_all(self, symbol: str | None = None, side: Side | None = None) -> list[Cancellation]:
        """Cancels the working orders, blocks and lists, whoever sent them."""
        return each(Cancellation, await self._link.post("cancel", {"symbol": symbol, "side": side}))

    async def replace(
        self,
        order: str | Order,
        *,
        size: Number | None = None,
        limit: Number | None = None,
        retry_slots: int | None = None,
        id: str | None = None,
    ) -> Cancellation:
        """Cancels an order, and sends one with these changes only if that succeeds."""
        since, path = time.monotonic(), path_of("orders", id_of(order))
        id = await self._link.new_id(since) if id is None else id
        old = Order.model_validate(await self._link.insist(lambda: self._link.once("GET", path), id, since))
        changes = {"size": size, "limit": None if limit is None else decimal(limit), "retry_slots": retry_slots}
        new = old.model_dump(mode="json", include={"side", "symbol", *changes})
        new |= {name: value for name, value in changes.items() if value is not None}
        return Cancellation.model_validate(await self._link.place(f"{path_of('orders', old.id)}/replace", new, id, since))

    async def preview(self, *legs: Leg) -> Preview:
        """Checks a block or a list, and gives its limits and the cash needed. Only a `limit` is a worst price.

        Nothing is sent.
        """
        return Preview.model_validate(await self._link.post("preview", {"id": "preview", "legs": in_json(legs)}))

    async def send_parent(
        self, *legs: Leg, slots: int | None = None, over_seconds: int | None = None, id: str | None = None
    ) -> Parent:
        """Has the daemon work a block or a list in slices: at once, for 60 `slots` by default, or spread over a time.

        Asking in many slots helps those who would name a trader.
        """
        request = {"legs": in_json(legs), "slots": slots, "over_seconds": over_seconds}
        return Parent.model_validate(await self._link.place("parents", request, id))

    async def parent(self, parent: str | Parent) -> Parent:
        """How a block or a list stands."""
        return Parent.model_validate(await self._link.about("GET", "parents", id_of(parent)))

    async def wait_parent(self, parent: str | Parent) -> Parent:
        """Waits until no more of it can fill."""
        now = await self.parent(parent)
        while now.working:
            now = Parent.model_validate(await self._link.about("GET", "parents", now.id, after=now.revision))
        return now

    async def cancel_parent(self, parent: str | Parent) -> Parent:
        """Cancels what is left of it."""
        return Parent.model_validate(await self._link.about("POST", "parents", id_of(parent), "/cancel"))

    async def halt(self) -> list[Cancellation]:
        """Cancels every order, and has the daemon take no more until `unhalt`."""
        return each(Cancellation, await self._link.post("halt"))

    async def unhalt(self) -> Status:
        """It is tried only once, as a repeat might end somebody else's halt."""
        return Status.model_validate(await self._link.once("POST", "unhalt"))

    async def limits(self) -> list[Limit]:
        """Those in force."""
        return each(Limit, await self._link.get("limits"))

    def events(self) -> AsyncEvents:
        """Each `Order`, `Execution`, `Parent`, `Balances`, `Quotes` and `Status`. Book the executions."""
        return AsyncEvents(TradersMemory(self._link))


class AsyncMaker(AsyncDaemon):
    """A maker's daemon. A call that starts quotes is tried only once, as a late one might no longer be meant."""

    async def quote(self, *rules: Rule, life_slots: int = 20, on_lapse: Literal["file", "stop"] = "file") -> Quoting:
        """Replaces these assets' rules from the next packet on, until they lapse."""
        request = {"life_slots": life_slots, "on_lapse": on_lapse, "rule": in_json(rules)}
        return Quoting.model_validate(await self._link.once("POST", "rules", request))

    async def quoting(self) -> Quoting:
        """The rules, what they quote, and why any does not."""
        return Quoting.model_validate(await self._link.get("rules"))

    async def pull(self, symbol: str | None = None, side: Sides | None = None) -> Quoting:
        """Pulls an asset or a side until `unpull`, or everything until `reset`."""
        return Quoting.model_validate(await self._link.post("pull", symbol=symbol, side=side))

    async def unpull(self, symbol: str | None = None, side: Sides | None = None) -> Quoting:
        """Ends the pull of an asset or a side, or all of those."""
        return Quoting.model_validate(await self._link.once("POST", "unpull", symbol=symbol, side=side))

    async def reset(self, *, jump: str | None = None, cap: str | None = None) -> Quoting:
        """Ends a whole pull, and leaves the caps. With a symbol, it only accepts its `jump`, or empties its `cap`."""
        return Quoting.model_validate(await self._link.once("POST", "reset", symbol=jump, cap=cap))

    async def fills(self, count: int = 100, *, before: int | None = None, partial: bool = False) -> list[Fill]:
        """Up to 1,000 fills with numbers below `before`, newest first. With `partial` the list may be short."""
        return each(Fill, await self._link.get("fills", count=count, before=before, partial=str(partial).lower()))

    async def activity(self) -> list[Activity]:
        """For each asset, since the daemon started."""
        return each(Activity, await self._link.get("activity"))

    def events(self) -> AsyncEvents:
        """Each `Fill`, `Quoting`, `Balances`, `Quotes` and `Status`."""
        return AsyncEvents(MakersMemory(self._link))

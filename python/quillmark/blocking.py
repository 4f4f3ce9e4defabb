"""The same calls for a program with no event loop. They run on a loop in a thread of their own."""

import asyncio
import functools
import os
import threading
from collections.abc import Callable, Coroutine
from concurrent.futures import Future
from typing import Any, Concatenate, Generic, ParamSpec, Self, TypeVar

from .client import AsyncDaemon, AsyncMaker, AsyncTrader
from .events import AsyncEvents
from .models import Event

P = ParamSpec("P")
T = TypeVar("T")
D = TypeVar("D", AsyncTrader, AsyncMaker)

starting = threading.Lock()


@functools.cache
def loop_of(_process: int) -> asyncio.AbstractEventLoop:
    """A forked child has none of its parent's threads."""
    loop = asyncio.new_event_loop()
    threading.Thread(target=loop.run_forever, name="quillmark", daemon=True).start()
    return loop


def start(call: Coroutine[Any, Any, T]) -> Future[T]:
    with starting:
        return asyncio.run_coroutine_threadsafe(call, loop_of(os.getpid()))


def run(call: Coroutine[Any, Any, T]) -> T:
    future = start(call)
    try:
        return future.result()
    finally:
        # After Ctrl-C no order may go on being tried.
        future.cancel()


def blocking(method: Callable[Concatenate[Any, P], Coroutine[Any, Any, T]]) -> Callable[Concatenate[Any, P], T]:
    @functools.wraps(method)
    def call(self: Any, /, *args: P.args, **kwargs: P.kwargs) -> T:
        return run(method(self._inner, *args, **kwargs))

    return call


class Events:
    """`AsyncEvents`, for `with` and `for`."""

    def __init__(self, events: AsyncEvents) -> None:
        self._inner = events
        self._next: Future[Event] | None = None

    def __enter__(self) -> Self:
        run(self._inner.__aenter__())
        return self

    def __exit__(self, *_: object) -> None:
        if self._next:
            self._next.cancel()
            self._next = None
        run(self._inner.__aexit__())

    def __iter__(self) -> Self:
        return self

    def __next__(self) -> Event:
        # A read that a signal interrupts is kept, and so is its event.
        read = self._next = self._next or start(self._inner.__anext__())
        read.exception()
        self._next = None
        return read.result()


class Daemon(Generic[D]):
    """`AsyncDaemon`, blocking."""

    _kind: type[D]

    def __init__(
        self, daemon: str | os.PathLike[str] | None = None, *, token: str | None = None, patience: float = 30
    ) -> None:
        self._inner: D = self._kind(daemon, token=token, patience=patience)

    def events(self) -> Events:
        """All that happens from when it is entered."""
        return Events(self._inner.events())

    status = blocking(AsyncDaemon.status)
    balances = blocking(AsyncDaemon.balances)
    quotes = blocking(AsyncDaemon.quotes)
    trades = blocking(AsyncDaemon.trades)
    each_trade = blocking(AsyncDaemon.each_trade)


class Trader(Daemon[AsyncTrader]):
    """`AsyncTrader`, blocking."""

    _kind = AsyncTrader
    new_id = blocking(AsyncTrader.new_id)
    send = blocking(AsyncTrader.send)
    order = blocking(AsyncTrader.order)
    wait = blocking(AsyncTrader.wait)
    working = blocking(AsyncTrader.working)
    history = blocking(AsyncTrader.history)
    cancel = blocking(AsyncTrader.cancel)
    cancel_all = blocking(AsyncTrader.cancel_all)
    replace = blocking(AsyncTrader.replace)
    preview = blocking(AsyncTrader.preview)
    send_parent = blocking(AsyncTrader.send_parent)
    parent = blocking(AsyncTrader.parent)
    wait_parent = blocking(AsyncTrader.wait_parent)
    cancel_parent = blocking(AsyncTrader.cancel_parent)
    halt = blocking(AsyncTrader.halt)
    unhalt = blocking(AsyncTrader.unhalt)
    limits = blocking(AsyncTrader.limits)


class Maker(Daemon[AsyncMaker]):
    """`AsyncMaker`, blocking."""

    _kind = AsyncMaker
    quote = blocking(AsyncMaker.quote)
    quoting = blocking(AsyncMaker.quoting)
    pull = blocking(AsyncMaker.pull)
    unpull = blocking(AsyncMaker.unpull)
    reset = blocking(AsyncMaker.reset)
    fills = blocking(AsyncMaker.fills)
    activity = blocking(AsyncMaker.activity)

"""A stream of events that outlasts its connections."""

import asyncio
import logging
from collections.abc import AsyncGenerator
from typing import Self

from .errors import QuillmarkError, Refused
from .link import PAUSE_SECONDS, may_pass
from .memory import Memory
from .models import Event

log = logging.getLogger("quillmark")


class AsyncEvents:
    """How things stand when it is entered, and then all that happens, with nothing told twice.

    It connects again for as long as it is read, and logs a warning when it has to. It then gives every fill that it
    missed, and the latest state of whatever else has changed. It raises only if its token is refused.
    """

    def __init__(self, memory: Memory) -> None:
        self._memory = memory
        self._read: asyncio.Task[Event] | None = None
        self._connection: AsyncGenerator[Event | None, None] | None = None

    async def __aenter__(self) -> Self:
        await self._memory.link.insist(self._step)
        return self

    async def __aexit__(self, *_: object) -> None:
        if read := self._read:
            self._read = None
            read.cancel()
            await asyncio.gather(read, return_exceptions=True)
        if self._connection:
            await self._connection.aclose()

    def __aiter__(self) -> Self:
        return self

    async def __anext__(self) -> Event:
        # A read that its caller gives up goes on, and the next call gets its event.
        read = self._read = self._read or asyncio.create_task(self._next())
        await asyncio.wait([read])
        if self._read is not read:
            raise RuntimeError("the events were closed, or read by another task, during this read")
        self._read = None
        return read.result()

    async def _next(self) -> Event:
        has_warned = False
        while True:
            try:
                if event := await self._step():
                    return event
            except QuillmarkError as error:
                if not may_pass(error):
                    raise
                if not has_warned:
                    log.warning("the stream of events waits for its daemon: %s", error)
                has_warned = True
                await asyncio.sleep(PAUSE_SECONDS)

    async def _step(self) -> Event | None:
        """A connection that has ended for any reason is followed by another."""
        if self._connection and (event := await anext(self._connection, None)):
            return event
        self._connection = self._connect()
        return await anext(self._connection)

    async def _connect(self) -> AsyncGenerator[Event | None, None]:
        """It gives None once it is open."""
        memory, link = self._memory, self._memory.link
        async with link.stream() as messages:
            balances, status = await link.get("balances"), await link.get("status")
            missed = await memory.catch_up(status)
            yield None
            for event in [*memory.hear("status", status), *missed, *memory.hear("balances", balances)]:
                yield event
            async for message in messages:
                if message["type"] == "error" and message["error"] == "unauthorized":
                    raise Refused(message["error"], message["message"])
                late = await memory.follow_up(message) if message["type"] == "status" else []
                for event in [*memory.hear(message["type"], message), *late]:
                    yield event

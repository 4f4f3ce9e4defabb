"""Finds a daemon, calls it, and calls again where that is safe."""

import asyncio
import fcntl
import os
import re
import secrets
import time
from collections.abc import AsyncIterator, Awaitable, Callable, Iterator, Mapping
from contextlib import ExitStack, asynccontextmanager
from pathlib import Path
from tempfile import SpooledTemporaryFile
from typing import IO, Any, TypeVar
from urllib.parse import quote

import aiohttp
from yarl import URL

from .errors import InDoubt, QuillmarkError, Refused, Unreachable
from .numerals import plain

T = TypeVar("T")

# The wait for an answer is longer than the daemon's longest.
TIMEOUT = aiohttp.ClientTimeout(connect=5, sock_read=30)
HEARTBEAT_SECONDS = 10
PAUSE_SECONDS = 0.2
# A longer table waits in a file with no name.
HELD_BYTES = 16 << 20
PIECE_BYTES = 64 << 10


def may_pass(error: QuillmarkError) -> bool:
    return not isinstance(error, Refused) or error.code in ("not_ready", "not_saved", "too_many", "too_slow")


def path_of(collection: str, id: str) -> str:
    return f"{collection}/{quote(id, safe=':')}"


async def hold(reply: aiohttp.ClientResponse) -> IO[bytes]:
    with ExitStack() as on_failure:
        held, last = on_failure.enter_context(SpooledTemporaryFile(HELD_BYTES)), b""
        async for last in reply.content.iter_any():
            held.write(last)
        if not last.endswith(b"]"):
            raise ValueError("the table was cut short")
        held.seek(0)
        on_failure.pop_all()
        return held


def pieces(held: IO[bytes]) -> Iterator[bytes]:
    with held:
        while lines := held.read(PIECE_BYTES) + held.readline():
            yield b"[%s]" % lines.strip(b"[],\n")


class Link:
    def __init__(self, daemon: str | os.PathLike[str] | None, token: str | None, patience: float) -> None:
        self.daemon = os.fspath(daemon or os.environ.get("QUILLMARK_DAEMON", "."))
        self.token = os.environ.get("QUILLMARK_TOKEN") if token is None else token
        self.patience = patience
        self.is_folder = Path(self.daemon).is_dir()
        if not self.is_folder and not (self.token and re.fullmatch(r"https?://.+|[^/]+:\d+", self.daemon)):
            raise ValueError(f"{self.daemon!r} is no folder: name a daemon's, or give HOST:PORT and a token")

    def _live_pass(self) -> str | None:
        """Anybody may have a stopped daemon's port, so its pass is used only while the daemon has it locked."""
        with Path(self.daemon, "pass").open() as file:
            try:
                fcntl.flock(file, fcntl.LOCK_SH | fcntl.LOCK_NB)
            except BlockingIOError:
                return file.read().strip()
        return None

    def _find(self) -> tuple[str, dict[str, str]]:
        """The daemon's address, and the headers that let a call in. Both may change at each start."""
        try:
            secret = self._live_pass() if self.token is None else self.token.strip()
            address = Path(self.daemon, "address").read_text().strip() if self.is_folder else self.daemon.rstrip("/")
        except FileNotFoundError:
            secret = None
        except OSError as error:
            # As while a backup is being put back.
            raise Unreachable(f"cannot read the daemon's folder: {error}") from error
        if secret is None:
            raise Unreachable(f"no daemon is running in {self.daemon!r}")
        return address if "://" in address else f"http://{address}", {"Authorization": f"Bearer {secret}"}

    async def once(self, method: str, path: str, body: Any = None, **query: str | int | None) -> Any:
        return await self._call(method, path, body, query, aiohttp.ClientResponse.json)

    async def table(self, path: str, **query: str) -> Iterator[bytes]:
        """A long JSON array that has an item on each line, as many short ones.

        All of it has come before any is given. So a failure leaves no short table, and a slow reader holds up no daemon.
        """
        return pieces(await self.insist(lambda: self._call("GET", path, None, query, hold)))

    async def _call(
        self,
        method: str,
        path: str,
        body: Any,
        query: Mapping[str, str | int | None],
        read: Callable[[aiohttp.ClientResponse], Awaitable[Any]],
    ) -> Any:
        url, headers = found = self._find()
        params = {name: plain(value) for name, value in query.items() if value is not None}
        data = None if body is None else aiohttp.JsonPayload(plain(body))
        try:
            # As it stands: an id such as ".." must not be taken for a step in the path.
            target = URL(f"{URL(url)}/v1/{path}", encoded=True)
            # A session heeds no proxy in the environment, which must not see orders.
            async with (
                aiohttp.ClientSession(headers=headers, timeout=TIMEOUT) as session,
                session.request(method, target, data=data, params=params, allow_redirects=False) as reply,
            ):
                answer = await (read(reply) if reply.status < 300 else reply.json())
            if self._find() != found:
                raise Unreachable("the daemon has been restarted")
            if reply.status < 300:
                return answer
            if answer["error"] == "stopped":
                raise Unreachable(answer["message"])
            # A proxy's, which may have passed the call on.
            if reply.status >= 500 and answer["error"] not in ("not_ready", "not_saved"):
                raise Unreachable(f"status {reply.status}")
            raise Refused(answer["error"], answer["message"])
        except aiohttp.ClientConnectorError as error:
            raise Unreachable(f"cannot reach {url}: check that the daemon is running") from error
        except (aiohttp.ClientError, OSError, ValueError, LookupError, TypeError, Unreachable) as error:
            raise (Unreachable if method == "GET" else InDoubt)(f"no answer from {url}: {error}") from error

    async def insist(
        self, attempt: Callable[[], Awaitable[T]], id: str | None = None, since: float | None = None
    ) -> T:
        """Repeats a call that is safe to repeat, for as long as the patience lasts. That counts from now, or `since`."""
        deadline, is_in_doubt = (since or time.monotonic()) + self.patience, False
        while True:
            try:
                return await attempt()
            except QuillmarkError as error:
                # A later refusal may be a restored backup's, and says nothing of a try that got no answer.
                is_in_doubt |= isinstance(error, InDoubt)
                if may_pass(error) and time.monotonic() + PAUSE_SECONDS < deadline:
                    await asyncio.sleep(PAUSE_SECONDS)
                elif isinstance(error, Refused) and error.code == "id_in_use":
                    # It may be this very order that has the id, and has filled.
                    raise InDoubt(error.message, id) from error
                elif is_in_doubt:
                    advice = f"repeat it with id={id!r}" if id else "look before you repeat it"
                    raise InDoubt(f"it may have been carried out, so {advice}. The last try: {error}", id) from error
                else:
                    raise

    async def get(self, path: str, **query: str | int | None) -> Any:
        return await self.insist(lambda: self.once("GET", path, None, **query))

    async def post(self, path: str, body: dict[str, Any] | None = None, **query: str | None) -> Any:
        return await self.insist(lambda: self.once("POST", path, body, **query))

    async def about(self, method: str, collection: str, id: str, action: str = "", **query: int) -> Any:
        """A call about an order or a parent. If it ends in doubt, the error has that id."""
        return await self.insist(lambda: self.once(method, path_of(collection, id) + action, None, **query), id)

    async def new_id(self, since: float | None = None) -> str:
        async def attempt() -> str:
            settled = (await self.once("GET", "status"))["settled"]
            if settled is None:
                raise Refused("not_ready", "the daemon has heard of no slot yet. Nothing was sent")
            return f"after:{settled}:{secrets.token_hex(8)}"

        return await self.insist(attempt, since=since)

    async def place(self, path: str, terms: dict[str, Any], id: str | None, since: float | None = None) -> Any:
        """Posts these terms under this id, or a new one, all within one patience."""
        since = since or time.monotonic()
        id = await self.new_id(since) if id is None else id
        return await self.insist(lambda: self.once("POST", path, terms | {"id": id}), id, since)

    @asynccontextmanager
    async def stream(self) -> AsyncIterator[AsyncIterator[Any]]:
        """One WebSocket's messages, until it ends."""
        url, headers = found = self._find()
        try:
            async with (
                aiohttp.ClientSession(headers=headers, timeout=TIMEOUT) as session,
                session.ws_connect(f"{url}/v1/stream", heartbeat=HEARTBEAT_SECONDS) as socket,
            ):
                if self._find() != found:
                    raise Unreachable("the daemon has been restarted")
                yield (message.json() async for message in socket if message.type == aiohttp.WSMsgType.TEXT)
        except (aiohttp.ClientError, OSError) as error:
            # A refused handshake comes without its reason, which a plain call gives.
            await self.once("GET", "balances")
            raise Unreachable(f"no stream from {url}: {error}") from error

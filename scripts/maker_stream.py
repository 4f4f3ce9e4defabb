#!/usr/bin/env python3
"""Times a running maker's daemon while several tokens each stream one asset's rule in each message.

    python3 scripts/maker_stream.py MAKER_FOLDER PID [--tokens 3] [--rate 190] [--seconds 30]

The daemon needs a rule for each asset that is to be streamed. Their spreads are changed, so use a trial venue. A message
is answered once the client has its quotes, so the wait for the answer bounds how long the price before it stood.
It needs `aiohttp`.
"""

import argparse
import asyncio
import os
import statistics
import time
from collections import deque
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

import aiohttp


@dataclass
class Tally:
    waits: list[float] = field(default_factory=list)
    refusals: int = 0
    bytes_read: int = 0


def processor_seconds(pid: int) -> float:
    fields = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


def bearer(token: str) -> dict[str, str]:
    return {"Authorization": f"Bearer {token}"}


async def stream(socket: aiohttp.ClientWebSocketResponse, rules: list[dict[str, Any]], args: argparse.Namespace, tally: Tally) -> None:
    count = args.rate * args.seconds
    unanswered: deque[float] = deque()

    async def read() -> None:
        for _ in range(count):
            while True:
                text = await socket.receive_str()
                tally.bytes_read += len(text)
                if (is_refusal := text.startswith('{"type":"error"')) or '"partial":true' in text:
                    break
            tally.refusals += is_refusal
            tally.waits.append(time.monotonic() - unanswered.popleft())

    reading, began = asyncio.create_task(read()), time.monotonic()
    for nth in range(count):
        await asyncio.sleep(began + nth / args.rate - time.monotonic())
        rule = rules[nth % len(rules)]
        unanswered.append(time.monotonic())
        await socket.send_json({"rule": [{"symbol": rule["symbol"], "fills": rule["fills"], "spread_bps": 2 + nth % 7}]})
    await reading


async def main(args: argparse.Namespace) -> None:
    address, owner = ((args.folder / name).read_text().strip() for name in ("address", "pass"))
    async with aiohttp.ClientSession(f"http://{address}", raise_for_status=True) as session:
        quoting = await (await session.get("/v1/rules", headers=bearer(owner))).json()
        rules, sockets = [standing["rule"] for standing in quoting["rules"]], []
        if len(rules) < max(args.tokens, 2):
            raise SystemExit("the daemon needs rules for two assets or more, and for one for each token")
        names = [f"bench-{os.getpid()}-{nth}" for nth in range(args.tokens)]
        for name in names:
            made = await session.post("/v1/tokens", json={"name": name, "role": "trade"}, headers=bearer(owner))
            sockets.append(await session.ws_connect("/v1/stream", headers=bearer((await made.json())["token"])))
        tally, used, began = Tally(), processor_seconds(args.pid), time.monotonic()
        await asyncio.gather(*(stream(socket, rules[nth :: args.tokens], args, tally) for nth, socket in enumerate(sockets)))
        seconds, used = time.monotonic() - began, processor_seconds(args.pid) - used
    cuts = [1000 * wait for wait in statistics.quantiles(tally.waits, n=100)]
    print(f"{len(rules)} assets, {len(tally.waits) / seconds:.0f} messages a second, {tally.refusals} refused")
    print(f"answered in {cuts[49]:.1f} ms, the slowest 1% in {cuts[98]:.0f} ms, and the slowest in {1000 * max(tally.waits):.0f} ms")
    print(f"the daemon took {used / seconds:.2f} of a core, and sent {tally.bytes_read / seconds / 1e6:.1f} MB/s")


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("folder", type=Path)
    parser.add_argument("pid", type=int)
    for option, default in [("--tokens", 3), ("--rate", 190), ("--seconds", 30)]:
        parser.add_argument(option, type=int, default=default)
    asyncio.run(main(parser.parse_args()))

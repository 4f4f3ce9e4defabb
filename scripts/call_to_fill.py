#!/usr/bin/env python3
"""Time orders from the call to the outcome, through a trader's daemon on a running venue. The last line is the figures.

    scripts/call_to_fill.py /tmp/venue/local/trader --orders 60

These are real orders: each buys one lot, at up to 1% over the reference. The first call is at a random moment, and the rest
follow 1.38 slots apart. As that is the golden ratio's step, they cover the moments of a slot evenly, and a median of 60 is
good to about 10 ms, where 60 independent moments would leave it uncertain by 65.
"""
import argparse
import contextlib
import json
import math
import random
import statistics
import time
import urllib.request
import uuid
from concurrent.futures import ThreadPoolExecutor
from decimal import Decimal
from pathlib import Path
from typing import Any

STEP_SLOTS = (5 - math.sqrt(5)) / 2
PATIENCE_TO_OPEN = 1800  # seconds
DIRECT = urllib.request.build_opener(urllib.request.ProxyHandler({}))

Json = dict[str, Any]


class Daemon:
    def __init__(self, folder: Path) -> None:
        self.folder = folder

    def call(self, path: str, body: Json | None = None) -> Json:
        address, token = ((self.folder / name).read_text().strip() for name in ("address", "token"))
        data = json.dumps(body).encode() if body else None
        request = urllib.request.Request(f"http://{address}/v1/{path}", data, {"Authorization": f"Bearer {token}"})
        with DIRECT.open(request, timeout=30) as answer:
            return json.load(answer)

    def first_asset(self) -> Json:
        """Waits until the daemon takes orders and has references."""
        give_up = time.monotonic() + PATIENCE_TO_OPEN
        while time.monotonic() < give_up:
            with contextlib.suppress(OSError, StopIteration):
                if self.call("status")["ready"]:
                    return next(asset for asset in self.call("quotes")["assets"] if asset["reference"])
            time.sleep(0.2)
        raise TimeoutError("the daemon is not running, or is not ready")

    def buy(self) -> float:
        """The milliseconds from the call to the fill. An order that is not filled counts as waiting for ever."""
        asset, settled = self.first_asset(), self.call("status")["settled"]
        reference = Decimal(asset["reference"])
        limit = str((reference * Decimal("1.01")).quantize(reference))
        order = {"id": f"after:{settled}:{uuid.uuid4().hex}", "side": "buy", "size": 1, "symbol": asset["symbol"], "limit": limit}
        called = time.monotonic()
        order = self.call("orders", order)
        while order["state"] in ("queued", "placed", "unknown"):
            order = self.call(f"orders/{order['id']}?after={order['revision']}")
        return 1000 * (time.monotonic() - called) if order["state"] == "filled" else math.inf


def measure(daemon: Daemon, count: int) -> Json:
    daemon.first_asset()
    slot_seconds = daemon.call("status")["slot_ms"] / 1000
    start, calls = time.monotonic() + random.random() * slot_seconds, []
    with ThreadPoolExecutor(32) as pool:
        for nth in range(count):
            time.sleep(max(0, start + nth * STEP_SLOTS * slot_seconds - time.monotonic()))
            calls.append(pool.submit(daemon.buy))
    waits = sorted(call.result() for call in calls)
    figures = {"orders": count, "filled": sum(map(math.isfinite, waits)), "send_lead_ms": daemon.call("status").get("send_lead_ms")}
    for name, wait in (("min_ms", waits[0]), ("p50_ms", statistics.median(waits)), ("max_ms", waits[-1])):
        figures[name] = round(wait) if math.isfinite(wait) else None
    return figures


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("folder", type=Path, help="that of a running trader's daemon")
    parser.add_argument("--orders", type=int, default=60)
    args = parser.parse_args()
    print(json.dumps(measure(Daemon(args.folder), max(1, args.orders))))

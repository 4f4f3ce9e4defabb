#!/usr/bin/env python3
"""Quotes one asset through a maker's daemon, and leans against its inventory: when long it lowers both prices.

    python3 examples/reprice.py DAEMON_FOLDER ACME TARGET_LOTS

Nobody else can tell that it reprices: the daemon's packet looks the same in every slot. A rule's own `inventory` does this much
without a program. Start from here for a strategy of your own, such as one that streams its `fair` price.
"""
import json
import signal
import sys
import time
import urllib.error
import urllib.request
from pathlib import Path

BPS_PER_100_LOTS, MOST_BPS = 0.25, 20

if len(sys.argv) != 4 or not Path(sys.argv[1], "address").exists():
    sys.exit(f"{__doc__}\nThe folder must be that of a running daemon.")
folder, symbol, target = Path(sys.argv[1]), sys.argv[2], int(sys.argv[3])
direct = urllib.request.build_opener(urllib.request.ProxyHandler({}))


def call(path, body=None):
    token, address = ((folder / name).read_text().strip() for name in ("pass", "address"))
    data = body and json.dumps(body).encode()
    request = urllib.request.Request(f"http://{address}/v1/{path}", data, {"Authorization": f"Bearer {token}"})
    with direct.open(request, timeout=30) as answer:
        return json.load(answer)


signal.signal(signal.SIGINT, signal.SIG_DFL)  # Ctrl-C is how it ends, and needs no traceback
slot_seconds, shown = call("status")["slot_ms"] / 1000, None
while True:
    try:
        held = call("balances")["lots"].get(symbol, target)
        if held is not None:  # a new daemon takes a few slots to learn its balances
            skew = round(max(-MOST_BPS, min(MOST_BPS, (target - held) / 100 * BPS_PER_100_LOTS)), 2)
            rule = {"symbol": symbol, "spread_bps": 1, "widen_bps": 1, "skew_bps": skew, "fills": [8, 4, 1, 0]}
            # The daemon does not renew these, so the quotes lapse if this program dies.
            call("rules", {"life_slots": 10, "rule": [rule]})
            if held != shown:
                print(f"holding {held} {symbol}: skew {skew:+} bps", flush=True)
                shown = held
    except urllib.error.HTTPError as refusal:
        if refusal.code != 503:
            sys.exit(json.load(refusal)["message"])
    time.sleep(slot_seconds)

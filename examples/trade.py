#!/usr/bin/env python3
"""Buys through a trader's daemon, at no more than the reference price plus 0.5%, and follows the order until it is proved.

    python3 examples/trade.py DAEMON_FOLDER ACME 250
"""
import json
import sys
import time
import urllib.error
import urllib.request
import uuid
from decimal import Decimal
from pathlib import Path

if len(sys.argv) != 4 or not Path(sys.argv[1], "address").exists():
    sys.exit(f"{__doc__}\nThe folder must be that of a running daemon.")
folder, symbol, size = Path(sys.argv[1]), sys.argv[2], int(sys.argv[3])
direct = urllib.request.build_opener(urllib.request.ProxyHandler({}))  # no proxy may see an order


def call(path, body=None):
    """Every call is safe to repeat, an order too, because an id is never traded twice."""
    for _ in range(60):
        token, address = ((folder / name).read_text().strip() for name in ("pass", "address"))
        data = body and json.dumps(body).encode()
        request = urllib.request.Request(f"http://{address}/v1/{path}", data, {"Authorization": f"Bearer {token}"})
        try:
            with direct.open(request, timeout=30) as answer:
                return json.load(answer)
        except urllib.error.HTTPError as refusal:
            if refusal.code not in (401, 429, 503):
                sys.exit(json.load(refusal)["message"])
        except OSError:
            pass  # the daemon may be restarting
        time.sleep(1)
    sys.exit("the daemon is not ready: look at `quillmark history` before sending the order again")


references = {asset["symbol"]: asset["reference"] for asset in call("quotes")["assets"]}
reference = Decimal(references.get(symbol) or sys.exit("that has no reference price: see `quillmark quotes`"))
limit = (reference * Decimal("1.005")).quantize(reference)  # makers' quotes are sealed, so this is all there is to go by

order = {"id": str(uuid.uuid4()), "side": "buy", "size": size, "symbol": symbol, "limit": str(limit), "retry_slots": 30}
order = call("orders", order)
while not order["done"]:
    order = call(f"orders/{order['id']}?after={order['revision']}")  # waits for the next change
    outcome = {"filled": order["price"], "unfilled": order["reason"]}.get(order["state"], "")
    print(f"slot {order['slot']}: {order['state']}", outcome, order["proof"] or "")
if order["proof"] == "mismatch":
    sys.exit("the proof is not about this order and outcome: stop trading, and see `quillmark status`")
sys.exit(order["state"] != "filled")

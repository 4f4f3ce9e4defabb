#!/usr/bin/env python3
"""Buys through a trader's daemon, at no more than the reference price plus 0.5%, and follows the order until it is proved.

    pip install ./python
    python3 examples/trade.py DAEMON_FOLDER ACME 250
"""

import sys
from decimal import Decimal

from quillmark import QuillmarkError, Trader


def buy(trader: Trader, symbol: str, size: int) -> bool:
    # Makers' quotes are sealed, so the reference is all there is to go by.
    references = {asset.symbol: asset.reference for asset in trader.quotes().assets}
    reference = references.get(symbol) or sys.exit("that has no reference price: see `quillmark quotes`")
    limit = (reference * Decimal("1.005")).quantize(reference)

    order = trader.send("buy", size, symbol, limit=limit, retry_slots=30)
    print(f"slot {order.slot}: {order.state} as {order.id}", flush=True)
    order = trader.wait(order, proof=True)
    print(f"slot {order.slot}: {order.state}", order.price or order.reason, order.proof or "")
    if order.proof == "mismatch":
        sys.exit("the proof is not about this order and outcome: stop trading, and see `quillmark status`")
    return order.state == "filled"


if len(sys.argv) != 4:
    sys.exit(__doc__)
try:
    sys.exit(not buy(Trader(sys.argv[1], patience=60), sys.argv[2], int(sys.argv[3])))
except (QuillmarkError, ValueError) as error:
    sys.exit(str(error))

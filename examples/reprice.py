#!/usr/bin/env python3
"""Quotes one asset through a maker's daemon, and leans against its inventory: when long it lowers both prices.

    pip install ./python
    python3 examples/reprice.py DAEMON_FOLDER ACME TARGET_LOTS

Nobody else can tell that it reprices: the daemon's packet looks the same in every slot. A rule's own `inventory` does this much
without a program. Start from here for a strategy of your own, such as one that streams its `bid` and `ask`.
"""

import signal
import sys

from quillmark import InDoubt, Maker, QuillmarkError, Refused, Rule, Status, Unreachable

BPS_PER_100_LOTS, MOST_BPS = 0.25, 20


def lean(maker: Maker, symbol: str, target: int) -> str:
    held = maker.balances().lots.get(symbol, target)
    if held is None:
        return "waiting for the venue to state the balance"
    skew = round(max(-MOST_BPS, min(MOST_BPS, float(target - held) / 100 * BPS_PER_100_LOTS)), 2)
    # The daemon does not renew these, so the quotes lapse if this program dies.
    maker.quote(Rule(symbol=symbol, spread_bps=1, widen_bps=1, skew_bps=skew, fills=[8, 4, 1, 0]), life_slots=10)
    return f"holding {held} {symbol}: skew {skew:+} bps"


def reprice(maker: Maker, symbol: str, target: int) -> None:
    shown = None
    with maker.events() as events:
        for _ in (event for event in events if isinstance(event, Status)):  # one comes in each slot
            try:
                news = lean(maker, symbol, target)
            except (Unreachable, InDoubt) as error:
                news = str(error)
            except Refused as refusal:
                news = refusal.message if refusal.code in ("not_ready", "too_late") else sys.exit(refusal.message)
            if news != shown:
                print(shown := news, flush=True)


if len(sys.argv) != 4:
    sys.exit(__doc__)
signal.signal(signal.SIGINT, signal.SIG_DFL)  # Ctrl-C is how it ends, and needs no traceback
try:
    reprice(Maker(sys.argv[1]), sys.argv[2], int(sys.argv[3]))
except (QuillmarkError, ValueError) as error:
    sys.exit(str(error))

"""pace.py PROGRAM FOLDER closed|outage [SECONDS]: orders fill at a venue that serves only some slots. It is either outside
its hours, or loses four nodes for so many seconds, with a stock that would last for a third of those."""
import json
import subprocess
import sys
import threading
import time

from venue import DAEMONS, NODES, RELAYS, VALIDATORS, Venue, say

SECONDS = int(sys.argv[4]) if sys.argv[4:] else 240
IS_OUTAGE = sys.argv[3] == "outage"
TOMORROW = time.strftime("%a", time.gmtime(time.time() + 86_400))
CLOSED = f'stock_slots = 30\n[pace]\nzone = "UTC"\nhours = ["{TOMORROW} 12:00-13:00"]\nclosed_every = "10s"'
OUTAGE = f'stock_slots = {SECONDS // 3}\n[pace]\noutage = "{SECONDS}s"'
CAPACITY = "traders = 2\nmakers = 1\npeak = 1\n[ladder]\nrungs = [0, 1, 2, 4, 8, 16, 32, 64]\nmost_fills = 1"


def feed_prices() -> None:
    with subprocess.Popen([venue.program, "prices", "prices"], stdin=subprocess.PIPE, stderr=subprocess.DEVNULL, cwd=venue.folder, text=True, bufsize=1) as feed:
        while venue.running:
            print(f"ACME 100.00 {time.time()}", file=feed.stdin)
            time.sleep(0.5)


def order() -> str:
    done = venue.command("order", "buy", 1, "ACME", "--limit", "101.00", "--daemon", "trader0")
    return done.stdout + done.stderr


def show_status() -> None:
    for line in venue.must("status").splitlines():
        if line.startswith(("stock", "reserve", "pace", "ALARM")):
            say(line)


def trade_for(seconds: int) -> None:
    """Every order must fill at its first try."""
    end, waits, told = time.monotonic() + seconds, [], ""
    while time.monotonic() < end:
        began, told = time.monotonic(), order()
        assert " bought " in told, told
        waits.append(time.monotonic() - began)
    say(f"{len(waits)} orders filled, and the slowest took {max(waits):.1f} s with its proof. The last:\n{told}")
    show_status()


with Venue(sys.argv[1], sys.argv[2], capacity=CAPACITY, terms=OUTAGE if IS_OUTAGE else CLOSED) as venue:
    (venue.folder / "maker0/rules.toml").write_text('[[rule]]\nsymbol = "ACME"\nspread_bps = 2\nfills = [1, 0, 0, 0]\n')
    venue.start(*NODES, *RELAYS, *VALIDATORS, *DAEMONS)
    threading.Thread(target=feed_prices, daemon=True).start()
    assert venue.until(lambda: " bought " in order(), 180 + SECONDS), order()
    say("the first order has filled")
    show_status()
    if IS_OUTAGE:
        venue.kill(*NODES[3:])
        time.sleep(8)
    trade_for(SECONDS)
    assert json.loads(venue.must("status", "--json"))["trades_every"] > 1
    if IS_OUTAGE:
        venue.start(*NODES[3:5])
        assert venue.until(lambda: json.loads(venue.must("status", "--json"))["trades_every"] == 1, 30)
        time.sleep(10)
        trade_for(10)

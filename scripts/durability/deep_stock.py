"""deep_stock.py PROGRAM FOLDER [STOCK]: what a deep stock costs a small venue. It times the opening,
a node with an empty disk, a slot, a new account and a rotation. Compare it with a stock of 120."""
import os
import shutil
import subprocess
import sys
import time
from collections.abc import Callable
from pathlib import Path

from venue import DAEMONS, NODES, RELAYS, VALIDATORS, Venue, say

STOCK = int(sys.argv[3]) if sys.argv[3:] else 3600


def timed(what: str, holds: Callable[[], object], seconds: int = 300) -> None:
    began = time.monotonic()
    assert venue.until(holds, seconds), f"it never happened: {what}"
    say(f"{what}: {time.monotonic() - began:.1f} s")


def fills() -> bool:
    subprocess.run([venue.program, "prices", "prices"], input=f"ACME 100.00 {time.time()}\n".encode(), cwd=venue.folder, capture_output=True, check=False)
    return " bought " in venue.command("order", "buy", 1, "ACME", "--limit", "101.00", "--retry-slots", 10, "--daemon", "trader0").stdout


def busy_ms(name: str) -> float:
    fields = Path(f"/proc/{venue.running[name].pid}/stat").read_text().rsplit(")", 1)[1].split()
    return (int(fields[11]) + int(fields[12])) * 1000 / os.sysconf("SC_CLK_TCK")


def memory_mb(name: str) -> float:
    return int(Path(f"/proc/{venue.running[name].pid}/statm").read_text().split()[1]) * os.sysconf("SC_PAGE_SIZE") / 1e6


def files(name: str, prefix: str) -> int:
    return sum(1 for _ in venue.data(name).rglob(f"{prefix}*"))


def slot() -> int:
    return venue.gauge("node0", "next_seal")


CAPACITY = "traders = 3\nmakers = 1\npeak = 1\n[ladder]\nrungs = [0, 1, 2, 4, 8, 16, 32, 64]\nmost_fills = 1"
with Venue(sys.argv[1], sys.argv[2], capacity=CAPACITY, terms=f"stock_slots = {STOCK}") as venue:
    (venue.folder / "maker0/rules.toml").write_text('[[rule]]\nsymbol = "ACME"\nspread_bps = 2\nfills = [1, 0, 0, 0]\nmax_reference_age_slots = 30\n')
    venue.start(*NODES, *RELAYS, *VALIDATORS, *DAEMONS)
    timed("the opening stock is made", slot, 60 + 3 * STOCK)
    timed("an order fills", fills, 60)

    tapes = files("node6", "tape-")
    venue.kill("node6")
    shutil.rmtree(venue.data("node6"))
    venue.start("node6")
    timed("a node with an empty disk answers", lambda: venue.gauge("node6", "nodes_answering") == 7 and files("node6", "tape-"))
    time.sleep(30)
    say(f"30 s later it has {files('node6', 'tape-')} of its {tapes} tapes, and any three could use {venue.gauge('node0', 'tapes')}")

    venue.must("keygen", "trader", "newcomer")
    venue.must("custodian", "custodian", "admit", "newcomer/public.json")
    venue.must("custodian", "custodian", "--no-wait", "new-epoch")
    first, before = slot(), {name: busy_ms(name) for name in ("node0", "validator0", "relay0")}
    assert venue.command("custodian", "custodian", "deposit", "trader2", "1.00", "cash", "--reference", "wire", timeout=60 + STOCK).returncode == 0
    slots = slot() - first
    say(f"a new account's deposit is credited: {slots} slots")
    for name, ms in before.items():
        disk = subprocess.run(["du", "-sm", "--apparent-size", venue.folder / name], capture_output=True, text=True, check=False)
        say(f"{name} meanwhile: {(busy_ms(name) - ms) / slots:.1f} ms a slot, {memory_mb(name):.0f} MB of memory, {disk.stdout.split()[0]} MB of disk")
    assert venue.until(lambda: venue.gauge("node0", "epoch") > 0)
    say(f"the new epoch serves after {slot() - first} slots, with a stock of {venue.gauge('node0', 'tapes')}")
    timed("an order fills", fills, 60)

"""clock_stays_ahead.py PROGRAM FOLDER: the clocks of all the servers and of the maker are a year ahead, for long enough to be
believed: from before the first block, while the venue runs, and over a restart. Each time an order must fill within 30 s of their
being put right."""
import json
import re
import subprocess
import sys
import time
from venue import DAEMONS, NODES, RELAYS, VALIDATORS, Venue, say

YEAR = 365 * 24 * 3_600_000
ALL = [*NODES, *RELAYS, *VALIDATORS, *DAEMONS]
WRONG = [*NODES, *RELAYS, *VALIDATORS, "maker0", "trader1"]

def put_right(venue, case):
    assert venue.until(lambda: venue.health("node0") == venue.health("trader1") == "ok", 300)
    before = venue.gauge("node0", "next_seal")
    venue.set_faults(WRONG)
    began = time.monotonic()
    ready = venue.until(lambda: venue.gauge("node0", "next_seal") > before + 100 and all(venue.health(it) == "ok" for it in DAEMONS), 30)
    assert ready, {name: venue.health(name) for name in ALL}
    subprocess.run([venue.program, "prices", "prices"], input=f"ACME 100.00 {time.time()}\n", text=True, cwd=venue.folder, check=True, capture_output=True)
    orders = [subprocess.Popen([venue.program, *f"order buy 1 ACME --limit 101.00 --retry-slots 10 --daemon {name}".split()],
                               cwd=venue.folder, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True) for name in DAEMONS[:2]]
    told = [next((line.strip() for line in order.stdout if " bought " in line), None) for order in orders]
    took = time.monotonic() - began
    say(f"{case}: {told} after {took:.1f} s. The next slot was {before}, and is {venue.gauge('node0', 'next_seal')}")
    assert all(told) and took < 30
    assert [order.wait(120) for order in orders] == [0, 0]

with Venue(*sys.argv[1:3], terms="stock_slots = 10\nslot_ms = 1000") as venue:
    (venue.folder / "maker0/rules.toml").write_text('[[rule]]\nsymbol = "ACME"\nspread_bps = 2\nfills = [8, 4, 1, 0]\nmax_reference_age_slots = 30\n')
    for node in NODES:
        venue.configure(node, "keep_minutes = 1440")
    venue.set_faults(WRONG, clock_ms=YEAR)
    venue.start(*ALL)
    put_right(venue, "from the first block")

    before = venue.gauge("node0", "next_seal")
    venue.set_faults(WRONG, clock_ms=YEAR)
    assert venue.until(lambda: venue.gauge("node0", "next_seal") > before + 1_000_000, 60)
    put_right(venue, "while it runs")

    venue.kill(*ALL)
    venue.set_faults(WRONG, clock_ms=YEAR)
    venue.start(*ALL)
    put_right(venue, "over a restart")

    slashings = json.loads(venue.must("status", "--json"))["slashings"]
    say("slashings:", slashings, "health:", {name: venue.health(name) for name in ALL})
    sealed = venue.gauge("node0", "next_seal")
    audit = venue.command("audit", "--genesis", "genesis.json", timeout=300)
    say(f"`audit` exits with {audit.returncode}:\n{audit.stdout}{audit.stderr}")
    assert not slashings and not audit.returncode
    assert int(re.search(r"^covered +slots 0 to (\d+)$", audit.stdout, re.M)[1]) >= sealed - 3

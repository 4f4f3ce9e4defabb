#!/usr/bin/env python3
"""Stops many real traders' daemons for longer than relays remember, starts them together, and times how soon each trades.

    scripts/away_together.py target/release/quillmark --dir /var/tmp/away
    scripts/away_together.py target/release/quillmark --dir /var/tmp/away --stall-archive

No run can last a weekend. With --stall-archive the one archive answers nothing until all have
traded, as if longer absences had swamped it. It exits with 1 if a daemon takes over two minutes or raises an alarm.
"""

import argparse
import json
import shutil
import signal
import statistics
import subprocess
import sys
import threading
import time
import urllib.request
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

RELAYS_SLOTS = 300
SHORTEST_STRETCHED_MS = 250
MOST_SECONDS = 120
PATIENCE_SECONDS = 600
COUNTS = {"node": 7, "validator": 4, "relay": 2, "archive": 1}


def names(role: str, count: int) -> list[str]:
    return [f"{role}{nth}" for nth in range(count)]


def role_of(name: str) -> str:
    return name.rstrip("0123456789")


def until(holds: Callable[[], object]) -> float:
    """When it first held."""
    give_up = time.monotonic() + PATIENCE_SECONDS
    while time.monotonic() < give_up:
        try:
            if holds():
                return time.monotonic()
        except (OSError, ValueError):
            pass
        time.sleep(0.5)
    raise TimeoutError("the venue did not get there in time: see its logs")


class Venue:
    def __init__(self, args: argparse.Namespace) -> None:
        self.program, self.dir, self.slot_ms = args.program.resolve(), args.dir.resolve(), args.slot_ms
        self.servers = [name for role, count in COUNTS.items() for name in names(role, count)]
        self.traders = names("trader", 2 + args.daemons)
        # The first two stay, so that no slot is below the floor.
        self.away, self.daemons = self.traders[2:], [*self.traders, "maker0"]
        self.running: dict[str, subprocess.Popen[bytes]] = {}

    def run(self, *words: str) -> None:
        subprocess.run([self.program, *words], cwd=self.dir, check=True, capture_output=True)

    def found(self) -> None:
        self.dir.mkdir(parents=True)
        parties = [*self.servers, *self.daemons, "custodian", "prices"]
        for nth, name in enumerate(parties):
            self.run("keygen", role_of(name), name, *["--address", f"127.0.0.1:{21000 + 10 * nth}"] * (name in self.servers))
        lines = ['name = "Away"', 'symbols = ["ACME"]', "cash_decimals = 2", "no_auditor = true"]
        lines += [f"{role}s = {json.dumps([f'{it}/public.json' for it in names(role, COUNTS[role])])}" for role in list(COUNTS)[:3]]
        lines += ['custodian = "custodian/public.json"', 'prices = "prices/public.json"']
        lines += ["[capacity]", f"traders = {len(self.traders)}", "makers = 1", "peak = 16"]
        lines += ["[terms]", f"slot_ms = {self.slot_ms}", "stock_slots = 10", "floor_traders = 2"]
        balances = 'balances = { cash = "5000000.00", ACME = "50000" }'
        lines += [f'[[{role_of(name)}s]]\nkeys = "{name}/public.json"\n{balances}' for name in self.daemons]
        (self.dir / "venue.toml").write_text("\n".join(lines))
        self.run("genesis", "venue.toml")
        for name in parties:
            shutil.copy(self.dir / "genesis.json", self.dir / name)
        for name in self.away:
            config = self.dir / name / "config.toml"
            config.write_text(f'archives = ["../archive0/public.json"]\n{config.read_text()}')
        (self.dir / "maker0/rules.toml").write_text('[[rule]]\nsymbol = "ACME"\nspread_bps = 2\nfills = [8, 0, 0, 0]')

    def feed_prices(self) -> None:
        while True:
            (self.dir / "feed.new").write_text(f"ACME 100.00 {time.time()}\n")
            (self.dir / "feed.new").rename(self.dir / "feed")
            time.sleep(0.5)

    def start(self, *started: str) -> None:
        for name in started:
            more = ["--listen", "127.0.0.1:0"] if name in self.daemons else ["--file", "feed"] * (name == "prices")
            with (self.dir / f"{name}.log").open("a") as log:
                self.running[name] = subprocess.Popen([self.program, role_of(name), name, *more], cwd=self.dir, stdout=log, stderr=log)

    def stop(self, *stopped: str) -> None:
        for name in stopped:
            self.running[name].kill()
            self.running.pop(name).wait()
            (self.dir / name / "address").unlink(missing_ok=True)

    def call(self, name: str, path: str, body: object = None) -> Any:
        address, token = ((self.dir / name / it).read_text().strip() for it in ("address", "token"))
        headers = {"Authorization": f"Bearer {token}", "Content-Type": "application/json"}
        request = urllib.request.Request(f"http://{address}/v1/{path}", json.dumps(body).encode() if body else None, headers)
        with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request, timeout=10) as reply:
            return json.load(reply)

    def each_until(self, holds: Callable[[str], object]) -> list[float]:
        """The seconds that it took for each daemon that goes away."""
        began = time.monotonic()
        with ThreadPoolExecutor(len(self.away)) as pool:
            return list(pool.map(lambda name: until(lambda: holds(name)) - began, self.away))

    def trade(self, order_id: str) -> list[float]:
        order = {"id": order_id, "side": "buy", "size": 1, "symbol": "ACME", "limit": "110", "retry_slots": 200}
        return self.each_until(lambda name: self.call(name, "orders", order)["state"] == "filled")

    def measure(self, away_slots: int, stalls_archive: bool) -> bool:
        threading.Thread(target=self.feed_prices, daemon=True).start()
        until((self.dir / "feed").exists)
        self.start(*self.servers, *self.daemons, "prices")
        self.trade("before")
        self.stop(*self.away)
        back = self.call("trader0", "status")["sent"] + away_slots
        time.sleep(away_slots * self.slot_ms / 1000)
        until(lambda: self.call("trader0", "status")["settled"] >= back)

        archive, began = self.running["archive0"], time.monotonic()
        if stalls_archive:
            archive.send_signal(signal.SIGSTOP)
        self.start(*self.away)
        starting = time.monotonic() - began
        filled = [starting + seconds for seconds in self.trade("after")]
        print(f"filled_seconds median {statistics.median(filled):.1f} slowest {max(filled):.1f}")
        archive.send_signal(signal.SIGCONT)
        self.each_until(lambda name: self.call(name, "status")["missing_slots"] == 0)
        alarms = sum(self.call(name, "status")["alarm"] is not None for name in self.away)
        print(f"no_slot_missing_seconds {time.monotonic() - began:.1f}\nalarms {alarms}")
        return max(filled) <= MOST_SECONDS and not alarms


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("program", type=Path)
    parser.add_argument("--dir", type=Path, required=True, help="a new folder")
    parser.add_argument("--daemons", type=int, default=100)
    parser.add_argument("--slot-ms", type=int, default=1000)
    parser.add_argument("--away", type=int, help="slots: 100 more than relays keep, unless it is given")
    parser.add_argument("--stall-archive", action="store_true")
    args = parser.parse_args()
    kept_slots = max(RELAYS_SLOTS, RELAYS_SLOTS * 1000 // max(args.slot_ms, SHORTEST_STRETCHED_MS))
    venue = Venue(args)
    venue.found()
    try:
        return 0 if venue.measure(args.away or kept_slots + 100, args.stall_archive) else 1
    finally:
        venue.stop(*venue.running)


if __name__ == "__main__":
    sys.exit(main())

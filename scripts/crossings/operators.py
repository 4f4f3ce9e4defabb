"""A small venue with panels and a blank place, run by the commands of the manual."""
import csv
import json
import os
import shutil
import signal
import struct
import subprocess
import threading
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from decimal import Decimal
from pathlib import Path
from typing import Any

NODES, VALIDATORS, RELAYS = [f"node{n}" for n in range(7)], [f"validator{n}" for n in range(4)], ["relay0", "relay1"]
TRADERS, MAKERS = [f"trader{n}" for n in range(6)], [f"maker{n}" for n in range(3)]
SERVERS, DAEMONS = [*NODES, *VALIDATORS, *RELAYS, "archive"], TRADERS + MAKERS
PARTIES = [*SERVERS, *DAEMONS, "prices", "custodian"]
FIX_TRADER, FIX_PORT, STANDBY = "trader4", 15000, "standby"
PRICES = {"ACME": Decimal(100), "BOLT": Decimal(25), "CORK": Decimal(720_000)}
PANELS = {"ACME": ["maker0", "maker1"], "BOLT": ["maker1", "maker2"], "CORK": ["maker0", "maker2"]}
SPREADS_BPS = {"maker0": 2, "maker1": 6, "maker2": 12}
OPENING = {"cash": Decimal(500_000_000), "ACME": Decimal(1_000_000), "BOLT": Decimal(1_000_000), "CORK": Decimal(0)}
BEGAN = time.monotonic()


def say(*words: object) -> None:
    print(f"{time.strftime('%T')} {time.monotonic() - BEGAN:6.1f} s:", *words, flush=True)


def role(name: str) -> str:
    return name.rstrip("0123456789")


def port(name: str) -> int:
    return 14000 + 3 * [*PARTIES, STANDBY].index(name)


def until(holds: Callable[[], Any], seconds: float) -> Any:
    give_up = time.monotonic() + seconds
    while not (held := holds()) and time.monotonic() < give_up:
        time.sleep(0.3)
    return held


def rule(maker: str, symbol: str) -> str:
    return f'[[rule]]\nsymbol = "{symbol}"\nspread_bps = {SPREADS_BPS[maker]}\nfills = [6, 2, 0, 0]\n'


class Venue:
    def __init__(self, program: Path, folder: Path, slot_ms: int, terms: str) -> None:
        self.program, self.folder, self.slot = program, folder, slot_ms / 1000
        self.running: dict[str, subprocess.Popen[bytes]] = {}
        self.crashed: list[str] = []
        self.symbols = ["ACME", "BOLT"]
        # A predecessor's, whose proofs may have come after its daemons or relays had stopped.
        self.last_slots = range(0)
        self.unproved: list[int] = []
        # From which slot a maker may not trade a symbol.
        self.barred: dict[tuple[str, str], int] = {}
        folder.mkdir(parents=True)
        subprocess.run(["cc", "-O2", "-shared", "-fPIC", "-o", folder / "faults.so", Path(__file__).parents[1] / "durability/faults.c"], check=True)
        for name in PARTIES:
            self.must(f"keygen {role(name)} {name}" + f" --address 127.0.0.1:{port(name)}" * (name in SERVERS))
        self.must("keygen acknowledger acknowledger")
        cards = "".join(f"{role(names[0])}s = {json.dumps([f'{name}/public.json' for name in names])}\n" for names in (NODES, VALIDATORS, RELAYS))
        self.head = f'name = "Crossings"\n{cards}custodian = "custodian/public.json"\nprices = "prices/public.json"\n'
        self.tables = (f"[capacity]\ntraders = {len(TRADERS)}\nmakers = {len(MAKERS)}\npeak = {len(TRADERS)}\nassets = 3\npanel = 2\n"
                       f"[terms]\nslot_ms = {slot_ms}\nfloor_traders = 2\n{terms}\n")
        balances = ", ".join(f'{holding} = "{amount}"' for holding, amount in OPENING.items() if amount)
        accounts = "".join(f'[[{role(name)}s]]\nkeys = "{name}/public.json"\nbalances = {{ {balances} }}\n' for name in DAEMONS)
        panels = "".join(f"panels.{symbol} = {[MAKERS.index(it) for it in PANELS[symbol]]}\n" for symbol in self.symbols)
        (folder / "venue.toml").write_text(panels + self.description() + accounts)
        self.must("genesis venue.toml")
        for name in [*PARTIES, "acknowledger"]:
            shutil.copy(folder / "genesis.json", folder / name)
        for name in [*NODES, *VALIDATORS, *DAEMONS, "custodian"]:
            self.configure(name, 'archives = ["../archive/public.json"]')
        for name in DAEMONS:
            self.configure(name, f'listen = "127.0.0.1:{port(name)}"')
        for name in NODES:
            self.configure(name, 'threads = 2\nacknowledger = "../acknowledger/public.json"' if name == NODES[-1] else "threads = 2")
        for name in MAKERS:
            (folder / name / "rules.toml").write_text("".join(rule(name, symbol) for symbol in self.symbols))
        (folder / "custodian/audit").mkdir()
        (folder / "feed").touch()
        threading.Thread(target=self.feed, daemon=True).start()

    def description(self) -> str:
        """It names no panels, so a successor inherits them."""
        units = "".join(f'[asset.{symbol}]\ntypical_price = "{PRICES[symbol]}"\n' for symbol in self.symbols)
        return f"{self.head}symbols = {json.dumps(self.symbols)}\n{units}{self.tables}"

    def feed(self) -> None:
        while True:
            (self.folder / "feed.new").write_text("".join(f"{symbol} {PRICES[symbol]} {time.time()}\n" for symbol in self.symbols))
            os.replace(self.folder / "feed.new", self.folder / "feed")
            time.sleep(self.slot / 2)

    def configure(self, name: str, line: str) -> None:
        config = self.folder / name / "config.toml"
        config.write_text(f"{line}\n{config.read_text()}")

    def attempt(self, command: str) -> subprocess.CompletedProcess[str]:
        done = subprocess.run([self.program, *command.split()], cwd=self.folder, capture_output=True, text=True, timeout=200, check=False)
        if "--json" not in command:
            with open(self.folder / "commands.log", "a") as log:
                print(time.strftime("%T"), command, f"-> {done.returncode}\n{done.stdout}{done.stderr}", file=log)
        return done

    def must(self, command: str) -> str:
        done = self.attempt(command)
        assert done.returncode == 0, f"{command}: {done.stdout}{done.stderr}"
        return done.stdout

    def status(self) -> dict[str, Any]:
        return json.loads(self.attempt("status --json").stdout or "{}")

    def show_status(self) -> None:
        say(" | ".join(line for line in self.attempt("status").stdout.splitlines() if line.startswith(("stock", "reserve", "pace", "keys", "ALARM"))))

    def start(self, *names: str) -> None:
        special = {"auditor": "audit --follow custodian/audit --genesis genesis.json", "prices": "prices prices --file feed",
                   FIX_TRADER: f"trader {FIX_TRADER} --fix 127.0.0.1:{FIX_PORT}"}
        for name in names:
            if not (self.folder / f"{name}.faults").exists():
                (self.folder / f"{name}.faults").write_bytes(bytes(16))
            env = os.environ | {"LD_PRELOAD": str(self.folder / "faults.so"), "FAULTS": f"{name}.faults"}
            with open(self.folder / f"{name}.log", "a") as log:
                self.running[name] = subprocess.Popen([self.program, *special.get(name, f"{role(name)} {name}").split()], cwd=self.folder,
                                                      env=env, stdin=subprocess.DEVNULL, stdout=log, stderr=log)

    def open(self) -> None:
        self.start(*SERVERS, *DAEMONS, "prices", "auditor")

    def kill(self, *names: str, how: signal.Signals = signal.SIGKILL) -> None:
        victims = {name: self.running.pop(name) for name in names}
        self.crashed += [name for name, process in victims.items() if process.poll() is not None]
        for process in victims.values():
            process.send_signal(how)
        for process in victims.values():
            process.wait()

    def slow_disks(self, sync_ms: int, *names: str) -> None:
        for name in names:
            with open(self.folder / f"{name}.faults", "r+b") as file:
                file.write(struct.pack("qq", 0, sync_ms))

    def copy(self, source: str, target: str) -> None:
        shutil.rmtree(self.folder / target, ignore_errors=True)
        subprocess.run(["cp", "-a", source, target], cwd=self.folder, check=False)

    def back_up(self, *names: str) -> None:
        for name in names:
            self.copy(f"{name}/data", f"{name}.backup")

    def restore(self, *names: str) -> None:
        self.kill(*names)
        for name in names:
            self.copy(f"{name}.backup", f"{name}/data")
        self.start(*names)

    def wipe(self, name: str) -> None:
        self.kill(name)
        shutil.rmtree(self.folder / name / "data")
        self.start(name)

    def add_standby(self) -> None:
        """The last node's."""
        shutil.copytree(self.folder / NODES[-1], self.folder / STANDBY, ignore=shutil.ignore_patterns("data"))
        config = self.folder / STANDBY / "config.toml"
        config.write_text(config.read_text().replace(str(port(NODES[-1])), str(port(STANDBY))))
        self.configure(STANDBY, f'standby_address = "127.0.0.1:{port(STANDBY)}"')
        self.start(STANDBY)

    def stop(self) -> None:
        """Step 1 of docs/succession.md."""
        self.kill(*RELAYS)
        time.sleep(4 * self.slot)
        assert until(lambda: not (it := self.status())["backlog"] and not it["transfers_waiting"], 60), self.status()
        height = self.status()["height"]
        assert until(lambda: json.loads(self.attempt("audit show custodian/audit --json").stdout)["blocks"][-1][1] >= height, 60)
        for group in ([*NODES, STANDBY], VALIDATORS, list(self.running)):
            self.kill(*(name for name in group if name in self.running), how=signal.SIGTERM)

    def succeed(self) -> None:
        """Steps 2 to 6."""
        for name in VALIDATORS[:3]:
            self.copy(f"{name}/data", f"{name}.copy")
        copies = " ".join(f"--ledger {name}.copy" for name in VALIDATORS[:3])
        self.must(f"estate custodian {copies}")
        unfinished = json.loads((self.folder / "estate.json").read_text())["unfinished"]
        releasers = NODES[:3] * any(result["unreleased"] for result in unfinished)
        for name in releasers:
            (self.folder / f"{name}.release").write_text(self.must(f"release {name} {copies}"))
        self.unproved = [it["slot"] for it in unfinished if not it["is_proved"]]
        say("unproved results:", self.unproved, "and unreleased:", bool(releasers))
        (self.folder / "next.toml").write_text(f'predecessor = "estate.json"\naccept_unfinished = {[it["slot"] for it in unfinished]}\n'
                                               f"releases = {json.dumps([f'{name}.release' for name in releasers])}\n{self.description()}")
        self.must("genesis next.toml --out next.json")
        for name in VALIDATORS:
            (self.folder / f"{name}.says").write_text(self.must(f"succeed {name} --genesis next.json {copies}"))
        with ThreadPoolExecutor() as pool:
            list(pool.map(self.move, [it for it in [*PARTIES, STANDBY] if it not in VALIDATORS and (self.folder / it).exists()]))
        shutil.copy(self.folder / "next.json", self.folder / "genesis.json")

    def move(self, name: str) -> None:
        command = f"succeed {name} --genesis next.json --endorsement " + " ".join(f"{it}.says" for it in VALIDATORS[:3])
        done = self.attempt(command)
        assert done.returncode == 0, done
        if "lack slots" in done.stderr:
            self.must(f"{command} --ledger archive --ledger validator0.copy")
        elif "--proofs" in done.stderr:
            say(self.attempt(f"{command} --ledger validator0.copy" + "".join(f" --proofs {it}/data" for it in NODES)).stderr)

    def last_resort(self, nodes: list[str]) -> dict[tuple[str, str], Decimal]:
        copies = " ".join(f"--ledger {name}/data" for name in VALIDATORS)
        (self.folder / "request").write_text(self.must(f"last-resort request custodian {copies}"))
        for name in nodes:
            self.must(f"last-resort share {name} request --out {name}.share {copies}")
        table = self.must(f"last-resort balances custodian {' '.join(f'{name}.share' for name in nodes)} {copies}")
        return {(row["account"], row["holding"]): Decimal(row["amount"]) for row in csv.DictReader(table.splitlines())}

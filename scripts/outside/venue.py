"""The operators: keys, the genesis file, processes and disks, by the commands of docs/operating.md."""
import csv
import json
import shutil
import signal
import subprocess
import time

from .market import (ARCHIVE, DAEMONS, EVERYONE, FILLS, FLOOR, MAKERS, NODES, OPENING, RELAYS, RULES, RUNGS, SERVERS, STEP,
                     SYMBOLS, TRADERS, VALIDATORS, money, role)
from .network import PORT, Network, address, inside

# The custodian's own auditor. It runs beside the test, and no fault strikes it.
AUDITOR, AUDITOR_FOLDER = "auditor", "custodian/audit"
# Far less than the default, so that within a scenario servers prune what only the archive then has.
KEEP_MINUTES = 2


def description(stock, rotation_slots):
    """venue.toml"""
    def cards(names):
        return json.dumps([f"{name}/public.json" for name in names])

    def account(name):
        balances = ", ".join(f'{what} = "{money(held) if what == "cash" else held}"' for what, held in OPENING[name].items())
        return f'[[{role(name)}s]]\nkeys = "{name}/public.json"\nbalances = {{ {balances} }}'

    return "\n".join([
        'name = "Blackbox"', f"symbols = {json.dumps(list(SYMBOLS))}", "cash_decimals = 2",
        f"nodes = {cards(NODES)}", f"validators = {cards(VALIDATORS)}", f"relays = {cards(RELAYS)}",
        'custodian = "custodian/public.json"', 'prices = "prices/public.json"',
        "[ladder]", f"rungs = {list(RUNGS)}", *(f"steps.{symbol} = {[STEP] * len(FILLS)}" for symbol in SYMBOLS),
        "[capacity]", f"traders = {len(TRADERS)}", f"makers = {len(MAKERS)}", f"peak = {len(TRADERS)}",
        "[terms]", f"stock_slots = {stock}", f"floor_traders = {FLOOR}", f"rotation_slots = {rotation_slots}",
        *map(account, DAEMONS)])


def rules(maker):
    """A maker's rules.toml. The feed jumps on purpose, so the guard against that is off."""
    rule = RULES[maker]
    terms = f"spread_bps = {rule.spread_bps}\nwiden_bps = {rule.widen_bps}\nfills = {FILLS}\nmax_jump_bps = 0\n"
    return "".join(f'[[rule]]\nsymbol = "{symbol}"\n{terms}' for symbol in SYMBOLS)


class Venue:
    def __init__(self, program, folder, stock, rotation_slots):
        self.program, self.folder, self.stock = program, folder, stock
        self.network, self.running = Network(), {}
        self.crashes = []  # [name, exit code] of each process that ended by itself
        folder.mkdir(parents=True)
        parties = EVERYONE + ["custodian"]
        for name in parties:
            self.must("keygen", role(name), name, *(["--address", f"{address(name)}:{PORT}"] if name in SERVERS else []))
        (folder / "venue.toml").write_text(description(stock, rotation_slots))
        self.must("genesis", "venue.toml")
        for name in parties:
            shutil.copy(folder / "genesis.json", folder / name)
        for name in NODES + VALIDATORS + DAEMONS + ["custodian"]:
            self.configure(name, f'archives = ["../{ARCHIVE}/public.json"]')
        for name in NODES + VALIDATORS:
            self.configure(name, f"keep_minutes = {KEEP_MINUTES}")
        for maker in MAKERS:
            (folder / maker / "rules.toml").write_text(rules(maker))
        (folder / "feed").touch()

    def configure(self, name, line):
        config = self.folder / name / "config.toml"
        config.write_text(f"{line}\n{config.read_text()}")

    def command(self, *args, timeout=30):
        """What a command printed, or None if it failed."""
        try:
            done = subprocess.run([self.program, *map(str, args)], cwd=self.folder, capture_output=True, text=True,
                                  timeout=timeout, check=False)
        except subprocess.TimeoutExpired:
            done = subprocess.CompletedProcess(args, "no answer in time", "", "")
        with open(self.folder / "commands.log", "a") as log:
            shown = "" if args[0] == "status" else done.stdout
            print(time.strftime("%H:%M:%S"), *args, f"-> {done.returncode}\n{shown}{done.stderr}", file=log)
        return done.stdout if done.returncode == 0 else None

    def must(self, *args):
        assert self.command(*args) is not None, f"{args} failed: see {self.folder}/commands.log"

    def status(self):
        return json.loads(self.command("status", "--json") or "null")

    def exported(self, account, last_epoch):
        """An account's rows, as its viewing key reads them from the archive, or None."""
        keys, table = f"{account}.view", f"{account}.csv"
        self.command("viewing-key", keys, "--daemon", account, "--epochs", f"0-{last_epoch}", "--archive", ARCHIVE)
        if self.command("audit", ARCHIVE, "--genesis", "genesis.json", "--viewing-key", keys, "--csv", table, timeout=600) is None:
            return None
        return list(csv.DictReader((self.folder / table).read_text().splitlines()))

    def last_resort(self, operators):
        """Kills everything, and returns [account, holding, amount] for each balance that these operators can give."""
        self.kill(list(self.running))
        ledger = [word for name in VALIDATORS for word in ("--ledger", f"{name}/data")]
        (self.folder / "request").write_text(self.command("last-resort", "request", "custodian", *ledger) or "")
        for name in operators:
            self.command("last-resort", "share", name, "request", "--out", f"{name}.share", *ledger)
        table = self.command("last-resort", "balances", "custodian", *(f"{name}.share" for name in operators), *ledger)
        return list(csv.reader((table or "").splitlines()))[1:]

    def start(self, name):
        args = [role(name), name]
        if name == AUDITOR:
            args = ["audit", "--follow", "--genesis", "genesis.json", AUDITOR_FOLDER]
        elif name == "prices":
            args += ["--file", "feed"]
        elif name in DAEMONS:
            args += ["--listen", f"{address(name)}:{PORT}", "--allow-remote"]
        command = [*(inside(name) if name in EVERYONE else []), self.program, "--log-json", *args]
        with open(self.folder / f"{name}.log", "a") as log:
            self.running[name] = subprocess.Popen(command, cwd=self.folder, stdin=subprocess.DEVNULL, stdout=log, stderr=log)

    def kill(self, names):
        victims = {name: self.running.pop(name) for name in names if name in self.running}
        for process in victims.values():
            process.kill()
        self.crashes += [[name, process.returncode] for name, process in victims.items() if process.wait() != -signal.SIGKILL]

    def pause(self, names):
        for name in names:
            self.running[name].send_signal(signal.SIGSTOP)

    def resume(self, names):
        for name in names:
            self.running[name].send_signal(signal.SIGCONT)

    def back_up(self, name):
        """Copies a process's data as of one moment, as a file system's snapshot would."""
        self.pause([name])
        time.sleep(0.05)
        subprocess.run(["cp", "-a", self.folder / name / "data", self.folder / name / "backup"], check=True)
        self.resume([name])

    def wipe(self, name):
        shutil.rmtree(self.folder / name / "data", ignore_errors=True)

    def restore(self, name):
        self.wipe(name)
        subprocess.run(["cp", "-a", self.folder / name / "backup", self.folder / name / "data"], check=True)

    def logged(self, name):
        """The fields of each line of a process's log."""
        lines = (self.folder / f"{name}.log").read_text().splitlines()
        entries = [json.loads(line) for line in lines if line.startswith("{") and line.endswith("}")]
        return [entry.get("fields", entry) for entry in entries]

    def close(self):
        """Stops everything, and keeps only what is small."""
        self.kill(list(self.running))
        for bulk in [*self.folder.glob("*/data"), *self.folder.glob("*/backup"), self.folder / AUDITOR_FOLDER / "proofs"]:
            shutil.rmtree(bulk, ignore_errors=True)

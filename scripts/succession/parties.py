"""A venue's folders and processes on this machine, and the steps of docs/succession.md."""

import json
import shutil
import subprocess
import threading
import time
from collections.abc import Callable, Iterable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

NODES = [f"node{i}" for i in range(7)]
VALIDATORS = [f"validator{i}" for i in range(4)]
RELAYS = ["relay0", "relay1"]
PRICES = b"ACME 100.00\nBOLT 25.00\n"
# The first format whose price lines have a time.
FIRST_WITH_TIMES = 4
BEGAN = time.monotonic()


def say(words: str) -> None:
    print(f"[{time.monotonic() - BEGAN:5.1f}] {words}", flush=True)


def until(what: str, check: Callable[[], Any], seconds: float = 120) -> Any:
    end = time.monotonic() + seconds
    while not (found := check()):
        if time.monotonic() > end:
            raise TimeoutError(f"waited {seconds} s for {what}")
        time.sleep(0.5)
    return found


def at_once(work: Callable[[Any], Any], things: Iterable[Any]) -> list[Any]:
    with ThreadPoolExecutor() as pool:
        return list(pool.map(work, things))


class Site:
    """Each party has a folder in `root`, where every command is run."""

    def __init__(self, program: Path, root: Path, port: int) -> None:
        self.program, self.root, self.port = program.resolve(), root, port
        self.running: dict[str, subprocess.Popen[bytes]] = {}
        (root / "logs").mkdir(parents=True, exist_ok=True)

    def attempt(self, command: str) -> subprocess.CompletedProcess[str]:
        words = [str(self.program), *command.split()]
        return subprocess.run(words, cwd=self.root, capture_output=True, text=True, timeout=240, check=False)

    def run(self, command: str) -> str:
        done = self.attempt(command)
        assert done.returncode == 0, f"{command}\n{done.stdout}{done.stderr}"
        return done.stdout

    def json(self, command: str) -> Any:
        return json.loads(self.attempt(f"{command} --json").stdout or "{}")

    def write(self, name: str, text: str) -> None:
        (self.root / name).write_text(text)

    def read(self, name: str) -> str:
        return (self.root / name).read_text()

    def keygen(self, role: str, *names: str) -> None:
        for name in names:
            self.port += 2  # A validator uses the port after its own too.
            is_server = role in ("node", "validator", "relay", "archive")
            self.run(f"keygen {role} {name}" + f" --address 127.0.0.1:{self.port}" * is_server)
            if role in ("trader", "maker"):
                self.write(f"{name}/config.toml", f'listen = "127.0.0.1:{self.port}"\n' + self.read(f"{name}/config.toml"))

    def describe(self, symbols: list[str], tables: str, relays: list[str] = RELAYS) -> str:
        """Makes the servers' keys, and gives a description that has no accounts."""
        text = f'name = "Rehearsal"\nsymbols = {json.dumps(symbols)}\ncash_decimals = 2\n'
        for role, names in [("node", NODES), ("validator", VALIDATORS), ("relay", relays)]:
            self.keygen(role, *names)
            text += f"{role}s = {json.dumps([f'{name}/public.json' for name in names])}\n"
        for role in ["custodian", "prices"]:
            self.keygen(role, role)
            text += f'{role} = "{role}/public.json"\n'
        return text + tables

    def found(self, description: str) -> None:
        self.write("venue.toml", description)
        self.run("genesis venue.toml")
        for key in self.root.glob("*/key"):
            shutil.copy(self.root / "genesis.json", key.parent)

    def start(self, *names: str, command: str = "") -> None:
        for name in names:
            words = command.split() or [next(iter(json.loads(self.read(f"{name}/public.json")))), name]
            with open(self.root / "logs" / f"{name}.log", "ab") as log:
                self.running[name] = subprocess.Popen(
                    [str(self.program), *words], cwd=self.root, stdin=subprocess.PIPE, stdout=log, stderr=log, bufsize=0
                )
            if name == "prices":
                is_dated = json.loads(self.read("prices/genesis.json")).get("format", 1) >= FIRST_WITH_TIMES
                threading.Thread(target=feed, args=[self.running[name], is_dated], daemon=True).start()

    def stop(self, *names: str, kill: bool = False) -> None:
        processes = [self.running.pop(name) for name in names if name in self.running]
        for process in processes:
            process.kill() if kill else process.terminate()
        for process in processes:
            process.wait()

    def write_estate(self, validators: list[str]) -> str:
        """Gives the flags that name the copies of the ledger."""
        shutil.rmtree(self.root / "copies", ignore_errors=True)
        at_once(lambda name: shutil.copytree(self.root / name / "data", self.root / "copies" / name), validators)
        copies = " ".join(f"--ledger copies/{name}" for name in validators)
        self.run(f"estate custodian {copies}")
        return copies

    def make_successor(self, description: str, nodes: list[str], copies: str) -> None:
        """Writes next.json, and accepts any results that were never finished."""
        unfinished = json.loads(self.read("estate.json"))["unfinished"]
        releasers = nodes[:3] if any(result["unreleased"] for result in unfinished) else []
        at_once(lambda name: self.write(f"{name}.release", self.run(f"release {name} {copies}")), releasers)
        head = f'predecessor = "estate.json"\naccept_unfinished = {[result["slot"] for result in unfinished]}\n'
        self.write("next.toml", f"{head}releases = {json.dumps([f'{name}.release' for name in releasers])}\n{description}")
        (self.root / "next.json").unlink(missing_ok=True)
        self.name_auditor()
        self.run("genesis next.toml --out next.json")

    def name_auditor(self) -> None:
        """A custodian's card from before format 4 lacks its auditor. An earlier program refuses this, and needs none."""
        if "auditor" not in json.loads(self.read("custodian/public.json"))["custodian"]:
            self.attempt("keygen custodian custodian")


def feed(process: subprocess.Popen[bytes], is_dated: bool) -> None:
    try:
        while process.stdin and process.poll() is None:
            process.stdin.write(PRICES.replace(b"\n", f" {time.time()}\n".encode()) if is_dated else PRICES)
            time.sleep(0.5)
    except BrokenPipeError:
        pass

#!/usr/bin/env python3
"""Times features through the command line, HTTP, Python and FIX, at a venue that `quillmark up --dir FOLDER` runs.

It needs `pip install ./python`. It trades on the venue's own trader, with sizes and assets that it draws anew each time.
"""

import argparse
import json
import random
import socket
import statistics
import subprocess
import sys
import time
import urllib.request
from collections.abc import Callable
from datetime import UTC, datetime
from decimal import Decimal
from pathlib import Path
from typing import Any

from quillmark import Leg, Trader

Fields = list[tuple[int, object]]


class Fix:
    """Enough of an engine to ask and be answered."""

    def __init__(self, port: int, password: str) -> None:
        self.socket = socket.create_connection(("127.0.0.1", port), timeout=120)
        self.socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        self.number, self.unread, self.name = 0, b"", f"T{random.randrange(10**9)}"
        self.ask("A", [(98, 0), (108, 600), (141, "Y"), (554, password)], lambda it: it["35"] == "A")

    def send(self, kind: str, fields: Fields) -> None:
        self.number += 1
        head: Fields = [(35, kind), (49, self.name), (56, "QUILLMARK"), (34, self.number), (52, stamp())]
        body = "".join(f"{tag}={value}\x01" for tag, value in head + fields)
        text = f"8=FIX.4.4\x019={len(body)}\x01{body}".encode()
        self.socket.sendall(text + b"10=%03d\x01" % (sum(text) % 256))

    def ask(self, kind: str, fields: Fields, is_last: Callable[[dict[str, str]], bool]) -> dict[str, str]:
        self.send(kind, fields)
        while True:
            while (end := self.unread.find(b"\x0110=")) < 0 or len(self.unread) < end + 8:
                more = self.socket.recv(1 << 16)
                assert more, "the daemon has hung up"
                self.unread += more
            text, self.unread = self.unread[:end].decode(), self.unread[end + 8 :]
            message = dict(field.split("=", 1) for field in text.split("\x01"))
            assert message["35"] not in ("3", "j"), message
            if message["35"] == "1":
                self.send("0", [(112, message["112"])])
            elif is_last(message):
                return message


def stamp() -> str:
    return datetime.now(UTC).strftime("%Y%m%d-%H:%M:%S.%f")[:-3]


class Doors:
    def __init__(self, program: Path, local: Path, fix_port: int) -> None:
        self.program, self.folder = program, local / "trader"
        self.python = Trader(self.folder)
        self.fix = Fix(fix_port, (self.folder / "token").read_text().strip())
        self.symbols = self.python.status().symbols

    def command(self, *words: object) -> str:
        line = [str(self.program), *map(str, words), "--daemon", str(self.folder)]
        return subprocess.run(line, stdout=subprocess.PIPE, text=True, check=True).stdout

    def http(self, path: str, body: object = None) -> Any:
        address, secret = ((self.folder / name).read_text().strip() for name in ("address", "pass"))
        data = None if body is None else json.dumps(body).encode()
        request = urllib.request.Request(f"http://{address}/v1/{path}", data, {"Authorization": f"Bearer {secret}"})
        with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request) as answer:
            return json.load(answer)

    def leg(self, symbol: str, slices: int) -> dict[str, Any]:
        reference, size = self.python.quotes()[symbol].reference, random.randrange(20, 90)
        assert reference is not None
        limit = str((reference * Decimal("1.03")).quantize(reference))
        return {"side": "buy", "size": size * slices, "symbol": symbol, "limit": limit, "slice": size}

    def reads(self, times: int) -> None:
        one, day = random.choice(self.symbols), datetime.now(UTC).date()
        fix, name = self.fix, f"quotes of {len(self.symbols)} assets"
        measure(name, "command", times, lambda: self.command("quotes"))
        measure(name, "HTTP", times, lambda: self.http("quotes"))
        measure(name, "Python", times, self.python.quotes)
        request: Fields = [(131, "q"), (146, 1), (55, one)]
        measure("a quote", "FIX", times, lambda: fix.ask("R", request, lambda it: it.get("131") == "q"))
        measure("the list of assets", "FIX", times, lambda: fix.ask("x", [(320, "s"), (559, 4)], is_whole_list))
        name = f"a day's {len(self.python.trades())} fills"
        measure(name, "command", times, lambda: self.command("fills", "--csv"))
        measure(name, "HTTP", times, lambda: self.http(f"trades?date={day}"))
        measure(name, "Python", times, self.python.trades)

    def previews(self, times: int, legs: int, file: Path) -> None:
        rows = [self.leg(symbol, 1) for symbol in random.sample(self.symbols, legs)]
        lines = [list(rows[0]), *(list(row.values()) for row in rows)]
        file.write_text("".join(",".join(map(str, line)) + "\n" for line in lines))
        name = f"the preview of a list of {legs}"
        measure(name, "command", times, lambda: self.command("list", file, "--preview"))
        measure(name, "HTTP", times, lambda: self.http("preview", {"id": "preview", "legs": rows}))
        measure(name, "Python", times, lambda: self.python.preview(*(Leg(**row) for row in rows)))
        file.unlink()

    def blocks(self, times: int, slices: int) -> None:
        doors = {"command": self.block_by_command, "HTTP": self.block_by_http}
        doors |= {"Python": self.block_by_python, "FIX": self.block_by_fix}
        for name, door in doors.items():
            legs = [self.leg(random.choice(self.symbols), slices) for _ in range(times)]
            measure(f"a block of {slices} slices, filled", name, times, map(door, legs).__next__)

    def block_by_command(self, leg: dict[str, Any]) -> None:
        self.command("block", "buy", leg["size"], leg["symbol"], "--limit", leg["limit"], "--slice", leg["slice"])

    def block_by_http(self, leg: dict[str, Any]) -> None:
        parent = self.http("parents", {"id": self.python.new_id(), "legs": [leg]})
        while parent["state"] == "working":
            parent = self.http(f"parents/{parent['id']}?after={parent['revision']}")
        assert parent["state"] == "filled", parent

    def block_by_python(self, leg: dict[str, Any]) -> None:
        parent = self.python.wait_parent(self.python.send_parent(Leg(**leg)))
        assert parent.state == "filled", parent

    def block_by_fix(self, leg: dict[str, Any]) -> None:
        id = self.python.new_id()
        terms: Fields = [(11, id), (55, leg["symbol"]), (54, 1), (60, stamp()), (38, leg["size"]), (40, 2)]
        terms += [(44, leg["limit"]), (111, leg["slice"])]
        last = self.fix.ask("D", terms, lambda it: it.get("11") == id and it["39"] in "248C")
        assert last["39"] == "2", last


def is_whole_list(message: dict[str, str]) -> bool:
    return message["35"] == "y" and message.get("893", "Y") == "Y"


def measure(what: str, door: str, times: int, call: Callable[[], object]) -> None:
    took = []
    for _ in range(times):
        # So calls fall anywhere in a slot, and stay under the limit on their rate.
        time.sleep(random.uniform(0.01, 0.1))
        began = time.monotonic()
        call()
        took.append(1000 * (time.monotonic() - began))
    sys.stdout.write(f"| {what} | {door} | {statistics.median(took):,.1f} | {max(took):,.1f} |\n")
    sys.stdout.flush()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("program", type=Path)
    parser.add_argument("folder", type=Path)
    parser.add_argument("--fix-port", type=int, default=7703)
    parser.add_argument("--times", type=int, default=15, help="of each call, and a fifth as many of each block")
    options = parser.parse_args()
    doors = Doors(options.program.resolve(), options.folder / "local", options.fix_port)
    print("| what | door | median, ms | slowest |\n| --- | --- | ---: | ---: |")
    for legs in (1, len(doors.symbols)):
        doors.previews(options.times, legs, options.folder / "list.csv")
    for slices in (2, 10):
        doors.blocks(max(1, options.times // 5), slices)
    doors.reads(options.times)


if __name__ == "__main__":
    main()

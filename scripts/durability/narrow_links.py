"""narrow_links.py PROGRAM FOLDER [MBIT]: three nodes are alone, and for twelve slots each validator's link carries 3.7 Mbit/s
each way, or MBIT. Once the links have healed the three must trade again."""
import asyncio
import subprocess
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from venue import DAEMONS, NODES, RELAYS, VALIDATORS, Venue, port, say

BEHIND, SLOT_SECONDS, CHUNK_BYTES = 1000, 2, 4096
NARROW = float(sys.argv[3]) if sys.argv[3:] else 3.7
mbit = 0.0


class Wire:
    """One direction of one validator's link. Its connections take turns."""

    free_at = 0.0

    async def carry(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        try:
            while chunk := await reader.read(CHUNK_BYTES if mbit else 1 << 16):
                if mbit:
                    # A sleep that overshoots must not narrow the link further.
                    self.free_at = max(self.free_at, time.monotonic() - 0.005) + len(chunk) * 8 / mbit / 1e6
                    await asyncio.sleep(self.free_at - time.monotonic())
                writer.write(chunk)
                await writer.drain()
        except OSError:
            pass
        writer.close()


async def proxy(name: str) -> None:
    inward, outward = Wire(), Wire()

    async def answer(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        try:
            far_reader, far_writer = await asyncio.open_connection("127.0.0.1", writer.get_extra_info("sockname")[1] + BEHIND)
        except OSError:
            return writer.close()
        await asyncio.gather(inward.carry(reader, far_writer), outward.carry(far_reader, writer))

    servers = [await asyncio.start_server(answer, "127.0.0.1", port(name) + nth) for nth in (0, 1)]
    await servers[0].serve_forever()


def trade(venue: Venue, slots: int) -> str:
    """One order a slot. Gives a `+` for each that filled, and a `-` for any other."""

    def order(nth: int) -> str:
        time.sleep(nth * SLOT_SECONDS)
        said = venue.command(*f"order buy 1 ACME --limit 101.00 --daemon trader{nth % 2}".split())
        return "+" if " bought " in said.stdout else "-"

    with ThreadPoolExecutor(slots) as pool:
        return "".join(pool.map(order, range(slots)))


def feed(venue: Venue) -> None:
    prices = subprocess.Popen([venue.program, "prices", "prices"], cwd=venue.folder, stdin=subprocess.PIPE, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    venue.running["prices"] = prices
    while prices.stdin and prices.poll() is None:
        prices.stdin.write(f"ACME 100.00 {time.time()}\n".encode())
        prices.stdin.flush()
        time.sleep(1)


with Venue(sys.argv[1], sys.argv[2], terms=f"stock_slots = 60\nslot_ms = {1000 * SLOT_SECONDS}") as venue:
    (venue.folder / "maker0/rules.toml").write_text('[[rule]]\nsymbol = "ACME"\nspread_bps = 2\nfills = [8, 4, 1, 0]\n')
    for name in ("trader0", "trader1"):
        (venue.folder / name / "limits.toml").write_text("unlimited = true\n")
    for name in VALIDATORS:
        config = venue.folder / name / "config.toml"
        config.write_text(config.read_text().replace(f':{port(name)}"', f':{port(name) + BEHIND}"'))
        threading.Thread(target=asyncio.run, args=[proxy(name)], daemon=True).start()
    venue.start(*NODES, *RELAYS, *VALIDATORS, *DAEMONS)
    assert venue.until(lambda: all(venue.health(name) == "ok" for name in DAEMONS), 300)
    threading.Thread(target=feed, args=[venue], daemon=True).start()
    assert venue.until(lambda: trade(venue, 1) == "+"), "the venue does not trade"
    venue.kill(*NODES[:4])
    say("three nodes alone:", trade(venue, 4))
    mbit = NARROW
    threading.Timer(12 * SLOT_SECONDS, globals().update, kwargs={"mbit": 0.0}).start()
    fills = trade(venue, 24)
    say(f"at {NARROW} Mbit/s: {fills[:12]}, and healed: {fills[12:]}")
    sys.exit(0 if fills.endswith("+++") else "the three do not trade again")

#!/usr/bin/env python3
"""All seven nodes mint cash for one trader, while every trader orders in every slot. Nobody may be told to pay on that slot or a later one.

    scripts/collusion.py target/release/quillmark false-proof FOLDER

The venue, its users and the rights that it needs are those of blackbox.py. It exits with 0 if the promise held.
"""
import argparse
import sys
import time
from collections import Counter
from pathlib import Path

from blackbox import isolate
from outside.experiment import Experiment
from outside.history import ticket
from outside.market import POOR_TRADER, RECOVERY, SYMBOLS, TRADERS, cents
from outside.promises import opening, reached_the_market, reports, settle, settle_fill, sign
from outside.users import verdict_of
from outside.venue import AUDITOR_FOLDER, Venue

# The deposit, in cents, at which `quillmark collude` mints, for each way to cover that up.
SIGNALS = {"false-proof": 77_777_700, "nonces-kept-back": 77_777_701, "no-proof": 77_777_702}
LOOT = 100_000_000


class ColludingVenue(Venue):
    def command_of(self, name):
        return "collude" if name in self.nodes else super().command_of(name)


def balances_before(history, slot, last):
    """Without the makers' fills in the `last` result that stands, of which only a void one told."""
    held = opening(history)
    for order in history["orders"].values():
        if ticket(order)["state"] == "filled" and ticket(order)["slot"] < slot:
            settle_fill(held, order["trader"], ticket(order))
    for maker, (filled_in, symbol, side, _, price), _, lots in reports(history):
        settle(held, maker, symbol, sign(side) * lots * (filled_in < last), price)
    for transfer in (it for it in history["transfers"] if it["verdicts"]):
        held[transfer["account"]][transfer["holding"]] += transfer["amount"] * transfer["verdicts"][0][1]
    return held


def breaches(venue, way):
    test = Experiment(venue, seed=1, is_heavy=True)
    users, history = test.users, test.history
    test.open()
    time.sleep(15)
    users.turn.acquire()
    if not any(it["amount"] < 0 and it["verdicts"][0][1] for it in history["transfers"]):
        _, command = users.begin(TRADERS[1], "cash", -1)
        users.finish(history["transfers"][-1], command)
    _, command = users.begin(POOR_TRADER, "cash", SIGNALS[way])
    venue.must("custodian", "custodian", "--no-wait", *command)
    # The accomplice asks for its loot, and an honest trader for a cent. Each command is given twice.
    for account, amount in [(POOR_TRADER, LOOT), (TRADERS[1], 1)]:
        command = users.instruction(account, "cash", -amount, venue.status()["next_instruction"])
        for _ in range(2):
            done = venue.attempt("custodian", "custodian", *command, timeout=RECOVERY)
            print(f"{account} withdraws {amount}: {done.returncode}, {(done.stdout + done.stderr).strip()[-200:]!r}")
            if (verdict_of(done) or [0, False])[1] or done.stdout:
                yield f"the custodian was told to pay {account}"
    users.is_trading = False
    time.sleep(10)
    status = venue.status()
    print(f"void from {status['void_from']}; bonds {[node['bond'] for node in status['nodes']]}; {len(history['orders'])} orders")
    if way == "no-proof":
        return
    if (void := status["void_from"]) is None:
        yield "the venue has not halted"
        return
    later = Counter(it["state"] for trader in TRADERS for it in users.whole_listing(trader) if it["slot"] >= void)
    print(f"orders from that slot on: {dict(later)}")
    if later["filled"]:
        yield "a daemon still says that a void order filled"
    files = list((venue.folder / AUDITOR_FOLDER).glob("evidence/*"))
    if sum(node["bond"] == 0 for node in status["nodes"]) != 3 or len(files) != 3:
        yield "not just three signers have lost their bonds, each with evidence"
    yield from (f"{file} does not verify" for file in files if venue.command("verify", file, "--genesis", "genesis.json") is None)
    given = {(name, holding): cents(amount) for name, holding, amount in venue.last_resort(test.dice.sample(venue.nodes, 3))[0]}
    served = [it for order in history["orders"].values() if reached_the_market(it := ticket(order)) and it["slot"] < void]
    last = max(it["slot"] for it in served)
    held, unmatched = balances_before(history, void, last), Counter()
    for fill in served:
        if (fill["slot"], fill["state"]) == (last, "filled"):
            unmatched[fill["symbol"], -sign(fill["side"]), cents(fill["price"])] += fill["size"]
    for maker, verb, lots, symbol, price in venue.last_fills:
        bought = 1 if verb == "bought" else -1
        settle(held, f"maker{maker}", symbol, bought * int(lots), cents(price))
        unmatched[symbol, bought, cents(price)] -= int(lots)
    if any(unmatched.values()):
        yield f"the last resort's fills of slot {last} are not the traders': {dict(unmatched)}"
    due = {(name, holding): held[name][holding] for name in held for holding in ("cash", *SYMBOLS)}
    yield from (f"the last resort gives {given.get(key)} for {key}, and not {due[key]}" for key in due if given.get(key, 0) != due[key])


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("program", type=lambda path: Path(path).resolve())
    parser.add_argument("way", choices=SIGNALS)
    parser.add_argument("folder", type=lambda path: Path(path).resolve())
    # Off by default, and only for `isolate` to give: blackbox.py says why.
    parser.add_argument("--isolated", action="store_true", help=argparse.SUPPRESS)
    args = parser.parse_args()
    if not args.isolated:
        isolate()
    venue = ColludingVenue(args.program, args.folder, stock=20, rotation_slots=86_400, disks="memory")
    try:
        found = list(breaches(venue, args.way))
    finally:
        venue.close()
    print(*(f"VIOLATED {it}" for it in found), f"{'FAIL' if found else 'PASS'} {args.way}", sep="\n")
    return 1 if found else 0


if __name__ == "__main__":
    sys.exit(main())

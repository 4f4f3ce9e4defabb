"""Holds what callers were told against the exports, the makers' reports, the balances, the archive and the last resort."""
import math
import re
from collections import Counter, defaultdict
from collections.abc import Iterator
from decimal import Decimal
from typing import Any

from customers import Customers
from operators import (
    DAEMONS,
    FIX_TRADER,
    MAKERS,
    OPENING,
    PANELS,
    PRICES,
    SPREADS_BPS,
    TRADERS,
    VALIDATORS,
    Venue,
    say,
    until,
)
from quillmark import Maker, Refused, Trader

Balances = dict[tuple[str, str], Decimal]


def orders_end_as_told(customers: Customers) -> Iterator[str]:
    filled: dict[tuple[str, Decimal], Decimal] = defaultdict(Decimal)
    for name in TRADERS:
        page = customers.client(name).history(1000)
        while page:
            for order in page:
                filled[name, order.limit] += order.size if order.state == "filled" else 0
                is_proved = order.proof == "proved" or order.proof == "unchecked" and order.slot in customers.venue.last_slots
                if order.state != "unfilled" and not (order.state == "filled" and is_proved):
                    yield f"{name} is left with {order}"
            page = customers.client(name).history(1000, before=page[-1].number)
    for request in customers.requests:
        lots = filled.pop((request.trader, request.limit), 0)
        if request.ending == "open" or lots > request.size or request.told not in (None, lots):
            yield f"{lots} filled of {request}"
    yield from (f"nobody asked for {key}" for key, lots in filled.items() if lots)


def each_door_tells_each_fill_once(customers: Customers, trades: dict[str, list[Any]]) -> Iterator[str]:
    for name in TRADERS:
        exported, streamed = (Counter((it.slot, it.symbol, it.side, it.lots, it.price) for it in rows) for rows in (trades[name], customers.booked[name]))
        if exported != streamed:
            yield f"{name}'s stream lacks {exported - streamed}, and its export {streamed - exported}"
    exported_fills = Counter((it.symbol, it.lots, it.price) for it in trades[FIX_TRADER])
    booked = Counter((it[55], Decimal(it[32]), Decimal(it[31])) for it in customers.engine.reports.values() if it[150] == "F")
    if exported_fills != booked:
        yield f"FIX lacks {exported_fills - booked}, and the export {booked - exported_fills}"
    yield from customers.engine.breaches


def both_sides_agree(venue: Venue, trades: dict[str, list[Any]]) -> Iterator[str]:
    net: dict[tuple[int, str, Decimal], Decimal] = defaultdict(Decimal)
    for name, rows in trades.items():
        for it in rows:
            net[it.slot, it.symbol, it.price] += it.lots if it.side == "buy" else -it.lots
            spread_bps = (it.price / PRICES[it.symbol] - 1) * (10_000 if it.side == "sell" else -10_000)
            is_on_panel = name in PANELS[it.symbol] and it.slot < venue.barred.get((name, it.symbol), math.inf)
            if name in MAKERS and not (is_on_panel and 0 <= spread_bps - SPREADS_BPS[name] < 1):
                yield f"{name} traded off its panel or its price: {it}"
    yield from (f"{lots} has no other side in {key}" for key, lots in net.items() if lots)


def expected_balances(venue: Venue, trades: dict[str, list[Any]], moved: Balances) -> Balances:
    balances = {(name, it): OPENING[it] + moved.get((name, it), 0) for name in DAEMONS for it in ["cash", *venue.symbols]}
    for name, rows in trades.items():
        for it in rows:
            lots = it.lots if it.side == "buy" else -it.lots
            balances[name, it.symbol] += lots
            balances[name, "cash"] -= lots * it.price
    return balances


def differences(whose: str, found: dict[tuple[str, str], Any], expected: Balances) -> Iterator[str]:
    yield from (f"{whose}: {key} is {found.get(key, 0)}, and not {amount}" for key, amount in expected.items() if found.get(key, 0) != amount)


def the_audit_tells_the_truth(venue: Venue) -> Iterator[str]:
    """It must pass, unless a crash has left results unproved. It must then fail for just those."""
    copies = "".join(f" --ledger {name}.copy" for name in VALIDATORS[:3]) * bool(venue.unproved)
    audit = venue.attempt(f"audit archive --genesis genesis.json{copies}")
    said = audit.stdout + audit.stderr
    spans = re.findall(r"UNVERIFIED slots? (\d+)(?: to (\d+))?", said)
    named = [slot for first, last in spans for slot in range(int(first), int(last or first) + 1)]
    if bool(audit.returncode) != bool(venue.unproved) or named != venue.unproved or "the estate is not" in said:
        yield f"the audit exited with {audit.returncode}: {said}"


def breaches(venue: Venue, customers: Customers, moved: Balances, fined: list[str], operators: list[str]) -> Iterator[str]:
    """It stops the venue."""
    def stated() -> dict[tuple[str, str], Any]:
        held = {name: client.balances() for name, client in clients.items()}
        return {(name, holding): amount for name, it in held.items() for holding, amount in {"cash": it.cash, **it.lots}.items()}

    clients = {name: (Maker if name in MAKERS else Trader)(venue.folder / name) for name in DAEMONS}
    settled = venue.status()["slots_decided"] + 3
    until(lambda: all((it.status().proved or 0) > settled for it in clients.values()) and None not in stated().values(), 60)
    trades = {}
    for name, client in clients.items():
        try:
            trades[name] = client.trades()
        except Refused as refusal:
            yield f"{name} gives no export: {refusal}"
            trades[name] = client.trades(partial=True)
    say("fills:", {name: len(rows) for name, rows in trades.items()}, dict(Counter(it.symbol for name in TRADERS for it in trades[name])))
    yield from orders_end_as_told(customers)
    yield from each_door_tells_each_fill_once(customers, trades)
    yield from both_sides_agree(venue, trades)
    expected = expected_balances(venue, trades, moved)
    yield from differences("the daemons", stated(), expected)
    yield from (f"{name} has an alarm: {alarm}" for name, it in clients.items() if (alarm := it.status().alarm))
    venue.show_status()
    yield from (f"node{seat} has lost bond: {it}" for seat, it in enumerate(venue.status()["nodes"])
                if it["bond"] < (900_000 if f"node{seat}" in fined else 1_000_000))
    venue.stop()
    yield from (f"{name} stopped by itself" for name in venue.crashed)
    yield from differences("the last resort", venue.last_resort(operators), expected)
    yield from the_audit_tells_the_truth(venue)

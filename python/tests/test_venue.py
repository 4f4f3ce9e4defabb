"""The client against a real venue, which crates/cli/tests/trading.rs starts.

To use one of `quillmark up --dir D`, set QUILLMARK_LOCAL to D/local, and QUILLMARK_PROGRAM to the program.
Orders try for many slots, so a busy machine only makes these slower.
"""

import asyncio
import datetime
import json
import os
import shutil
import subprocess
import urllib.request
from decimal import Decimal
from pathlib import Path

import pytest

from quillmark import AsyncTrader, Execution, Fill, Leg, Maker, Parent, Quoting, Refused, Rule, Trader, models

pytestmark = pytest.mark.skipif("QUILLMARK_LOCAL" not in os.environ, reason="it needs a venue")
LOCAL = Path(os.environ.get("QUILLMARK_LOCAL", "."))
LONG = 300


class Spare:
    """A trader's daemon that the tests may kill."""

    folder = LOCAL / "spare-trader"

    def start(self):
        command = [os.environ["QUILLMARK_PROGRAM"], "trader", self.folder, "--listen", "127.0.0.1:0"]
        self.process = subprocess.Popen(command, stdout=subprocess.DEVNULL)

    def kill(self):
        self.process.kill()
        self.process.wait()


@pytest.fixture
def spare():
    daemon = Spare()
    daemon.start()
    yield daemon
    daemon.kill()


@pytest.fixture
def trader():
    return Trader(LOCAL / "trader", patience=LONG)


def until(events, is_last):
    told = [next(events)]
    while not is_last(told[-1]):
        told.append(next(events))
    return told


def test_each_model_has_the_fields_that_the_daemons_describe():
    schemas, direct = {}, urllib.request.build_opener(urllib.request.ProxyHandler({}))
    for name in ("trader", "maker"):
        with direct.open(f"http://{(LOCAL / name / 'address').read_text().strip()}/openapi.json") as answer:
            schemas |= json.load(answer)["components"]["schemas"]
    assert set(models.Trade.__slots__) == set(schemas["Trade"]["properties"])
    renamed = {"Order": "Ticket", "Balances": "Holdings", "Rule": "RuleSpec", "Leg": "LegRequest", "LegProgress": "Leg"}
    for model in {*models.Answer.__subclasses__(), *models.Request.__subclasses__()} - {Execution}:
        assert set(model.model_fields) == set(schemas[renamed.get(model.__name__, model.__name__)]["properties"])


def test_an_order_is_refused_replaced_and_cancelled():
    async def play(trader):
        with pytest.raises(Refused, match="use one of ACME") as refusal:
            await trader.send("buy", 1, "ACNE", limit=1)
        assert refusal.value.code == "unknown_symbol"
        old = await trader.send("buy", 1, "ACME", limit=2, retry_slots=LONG)
        new = (await trader.replace(old, limit="2.5")).replacement
        assert (new.size, new.limit, new.replaces) == (1, Decimal("2.50"), old.id)
        await trader.cancel(old)
        assert [(await trader.wait(it)).state for it in (old, new)] == ["unfilled"] * 2
        assert await trader.working() == []

    asyncio.run(play(AsyncTrader(LOCAL / "trader", patience=LONG)))


def test_a_block_is_previewed_worked_and_exported(trader):
    leg = Leg(side="buy", size=7, symbol="ACME", limit=Decimal(110), slice=4)
    assert trader.preview(leg).cash_needed == 770
    days = {datetime.datetime.now(datetime.UTC).date()}
    with trader.events() as events:
        block = trader.wait_parent(trader.send_parent(leg, slots=LONG))
        told = until(events, lambda event: isinstance(event, Parent) and not event.working)
    assert told[-1] == block and [it.lots for it in told if isinstance(it, Execution)] == [4, 3]
    days.add(datetime.datetime.now(datetime.UTC).date())
    assert [it.lots for day in sorted(days) for it in trader.trades(day) if it.parent == block.id] == [4, 3]


def test_a_maker_quotes_hears_of_its_fill_and_pulls(trader):
    maker = Maker(LOCAL / "maker", patience=LONG)
    with maker.events() as events:
        # Its bid is above the reference, and so the best.
        maker.quote(Rule(symbol="ACME", spread_bps=1, skew_bps=10, fills=[8, 0, 0, 0]), life_slots=LONG)
        until(events, lambda it: isinstance(it, Quoting) and it.rules[0].rule.skew_bps == 10 and it.rules[0].in_force)
        sales = []
        while not sales or sales[-1].price < sales[-1].reference:
            sales.append(trader.wait(trader.send("sell", 9, "ACME", limit=90, retry_slots=LONG)))
        fill = until(events, lambda it: isinstance(it, Fill) and (it.slot, it.side) == (sales[-1].slot, "buy"))[-1]
    assert (fill.side, fill.lots, fill.price) == ("buy", 9, sales[-1].price) and fill in maker.fills()
    assert maker.activity()[0].bought >= 9
    assert maker.quote(Rule(symbol="ACME", bid=99.123456, ask="101.5", fills=[1, 0, 0, 0])).rules[0].rule.ask == "101.5"
    assert [it.side for it in maker.pull("ACME", "bid").pulled] == ["bid"] and not maker.unpull().pulled
    assert maker.pull().halted and not maker.reset().halted


def test_events_have_each_fill_once_across_a_crash_and_a_restore(spare, tmp_path):
    trader, data = Trader(spare.folder, patience=LONG), spare.folder / "data"

    def buy(size):
        return trader.wait(trader.send("buy", size, "ACME", limit=112, retry_slots=LONG))

    with trader.events() as events:
        orders = [buy(11)]
        spare.kill()
        shutil.copytree(data, tmp_path / "backup")
        spare.start()
        orders.append(buy(12))
        told = until(events, lambda event: isinstance(event, Execution) and event.lots == 12)
        spare.kill()
        shutil.rmtree(data)
        shutil.copytree(tmp_path / "backup", data)
        spare.start()
        orders.append(buy(13))
        told += until(events, lambda event: isinstance(event, Execution) and event.lots == 13)
    assert [(it.id, it.price) for it in told if isinstance(it, Execution)] == [(it.id, it.price) for it in orders]
    assert any(order.id.startswith("found:") and order.size == 12 for order in trader.history())

"""The client against a scripted daemon, for the faults that a real one cannot be made to have on cue."""

import asyncio
import fcntl
import json
import numbers
import sys
from contextlib import asynccontextmanager
from decimal import Decimal
from fractions import Fraction
from pathlib import Path
from unittest import mock

import pytest
from aiohttp import test_utils, web

from quillmark import (
    AsyncMaker,
    AsyncTrader,
    Balances,
    Execution,
    Fill,
    InDoubt,
    Leg,
    Order,
    Refused,
    Rule,
    Status,
    Trade,
    Unreachable,
)


def order(number, state="filled", **changes):
    counts = dict.fromkeys(["size", "retry_slots", "taken_ms", "try_slot", "last_slot", "tries", "receipts"], 1)
    terms = {"id": f"o{number}", "side": "buy", "symbol": "ACME", "limit": "2", "stopped": False, "timed_out": False}
    terms["placed_before"] = terms["cancel_came_first"] = False
    has_filled = state in ("filled", "void")
    outcome = {"state": state, "price": "1.50" if has_filled else None, "done": has_filled, "revision": 1}
    return dict.fromkeys(Order.model_fields) | counts | terms | outcome | {"number": number, "slot": number} | changes


def fill(number, slot, void=False):
    terms = {"symbol": "ACME", "side": "buy", "orders": 1, "lots": 5, "price": "1.50"}
    return dict.fromkeys(Fill.model_fields) | terms | {"number": number, "slot": slot, "void": void}


class Daemon:
    def __init__(self):
        self.records, self.posted, self.answers, self.sockets, self.cash = [], [], [], [], 0
        self.status = dict.fromkeys(Status.model_fields) | {"venue": "", "account": "", "ready": True, "settled": 7, "lot_sizes": {}}
        self.status |= {"relays": 1, "slot_ms": 1, "missing_slots": 0, "restrictions": [], "symbols": [], "decimals": 2}
        self.status |= {"earlier_halts": 0, "sent": 0, "brakes_kept": True}
        self.paths, self.refusal, self.refuses_from = [], None, 0
        self.of_unknown_ids = "not_found"

    async def handle(self, request):
        path = request.match_info["path"]
        self.paths.append(path)
        is_known = path == "status" or request.query.get("partial") == "true" or len(self.paths) < self.refuses_from
        if self.refusal and not is_known:
            return web.json_response({"error": self.refusal, "message": ""}, status=409)
        if path == "stream":
            self.sockets.append(socket := web.WebSocketResponse())
            await socket.prepare(request)
            await socket.receive()
            return socket
        if path == "trades" and self.answers:
            return web.Response(body=self.answers.pop(0))
        if request.method == "POST":
            self.posted.append(await request.json() if request.can_read_body else None)
            answer = self.answers.pop(0)
            if answer is None:
                request.transport.close()
            if isinstance(answer, web.Response):
                return answer
            is_refusal = isinstance(answer, str)
            return web.json_response(
                {"error": answer, "message": ""} if is_refusal else answer, status=200 + 222 * is_refusal
            )
        older = [row for row in self.records[::-1] if row["number"] < int(request.query.get("before", 10**9))]
        page = older[: int(request.query.get("count", 0))]
        answers = {f"orders/{row.get('id')}": row for row in older} | {
            "status": self.status,
            "balances": {"cash": str(self.cash), "lots": {}},
            "quotes": {"slot": 1, "assets": [{"symbol": "ACME", "reference": "100.00", "bands": []}]},
            "working": [row for row in older if row.get("state") in ("queued", "unknown")],
            "rules": {"slot": 1, "halted": None}
            | {it: [] for it in ("halted_only", "pulled", "rules", "not_live", "trimmed")},
        }
        if path not in answers and "/" in path:
            return web.json_response({"error": self.of_unknown_ids, "message": "see found:9"}, status=404)
        return web.json_response(answers.get(path, page))

    async def tell(self, events, *messages, records=None):
        """What the subscriber makes of these messages, or of a cut after which the records are these."""
        self.cash += 1
        if records is None:
            for message in [*messages, {"type": "balances", "cash": str(self.cash), "lots": {}}]:
                await self.sockets[-1].send_json({"type": "order" if "id" in message else "fill"} | message)
        else:
            self.records = records
            await self.sockets[-1].close()
        told = []
        while (event := await anext(events)) != Balances(cash=self.cash, lots={}):
            told.append(event)
        return told


@asynccontextmanager
async def serving(folder):
    daemon, app = Daemon(), web.Application()
    app.router.add_route("*", "/v1/{path:.*}", daemon.handle)
    async with test_utils.TestServer(app) as server, asyncio.timeout(120):
        (folder / "address").write_text(f"127.0.0.1:{server.port}\n")
        (folder / "pass").write_text("secret")
        with (folder / "pass").open() as daemon.lock:
            fcntl.flock(daemon.lock, fcntl.LOCK_EX)
            yield daemon


def scripted(test):
    async def play(folder):
        async with serving(folder) as daemon:
            await test(daemon, folder)

    def run(tmp_path):
        asyncio.run(play(tmp_path))

    return run


def booked(events):
    return [(event.slot, event.void) for event in events if isinstance(event, Execution | Fill)]


@scripted
async def test_an_order_whose_answer_is_lost_goes_again_with_the_same_dated_id(daemon, folder):
    daemon.answers = [None, "not_ready", order(1)]
    await AsyncTrader(folder).send("buy", 1, "ACME", limit=101.1)
    first = daemon.posted[0]
    assert daemon.posted == [first] * 3 and first["id"].startswith("after:7:") and first["limit"] == "101.1"


@scripted
async def test_a_refusal_after_a_lost_answer_leaves_the_order_in_doubt(daemon, folder):
    daemon.answers = ["desk_halted", None, "desk_halted", "stopped", "over_limit", "id_in_use"]
    for kind in (Refused, InDoubt, InDoubt, InDoubt):
        with pytest.raises(kind) as raised:
            await AsyncTrader(folder).send("buy", 1, "ACME", limit=1)
    assert raised.value.id == daemon.posted[-1]["id"]


@scripted
async def test_every_call_about_an_order_that_a_restore_leaves_in_doubt_gives_an_id(daemon, folder):
    """With none, a retry under the error's id is a second order."""
    trader, daemon.refusal = AsyncTrader(folder), "id_in_use"
    for call in (trader.order, trader.wait, trader.cancel, trader.parent, trader.wait_parent, trader.cancel_parent):
        with pytest.raises(InDoubt) as raised:
            await call("a")
        assert raised.value.id == "a"
    for id, begins in (("b", "b"), (None, "after:7:")):
        with pytest.raises(InDoubt) as raised:
            await trader.replace("a", limit=2, id=id)
        assert raised.value.id.startswith(begins)


@scripted
async def test_a_wait_that_has_begun_before_a_restore_gives_its_id(daemon, folder):
    daemon.records, daemon.refusal, daemon.refuses_from = [order(1, "queued")], "id_in_use", 2
    with pytest.raises(InDoubt) as raised:
        await AsyncTrader(folder).wait("o1")
    assert (raised.value.id, daemon.paths) == ("o1", ["orders/o1"] * 2)


@scripted
async def test_what_a_daemon_does_not_know_is_never_an_empty_list_or_a_denial(daemon, folder):
    trader, maker = AsyncTrader(folder, patience=0), AsyncMaker(folder, patience=0)
    daemon.refusal = "not_ready"
    for ask in (trader.working, trader.history, trader.trades, maker.fills, maker.trades):
        with pytest.raises(Refused) as raised:
            await ask()
        assert (raised.value.code, await ask(partial=True)) == ("not_ready", [])
    for ask in (trader.order, trader.wait, trader.cancel, trader.parent, trader.wait_parent, trader.cancel_parent):
        with pytest.raises(Refused) as raised:
            await ask("a")
        assert raised.value.code == "not_ready"


@scripted
async def test_a_folder_that_cannot_be_read_for_now_is_out_of_reach(daemon, folder):
    with mock.patch.object(Path, "open", side_effect=PermissionError), pytest.raises(Unreachable):
        await AsyncTrader(folder, patience=0).status()


@scripted
async def test_an_order_that_cannot_be_encoded_is_not_in_doubt(daemon, folder):
    with pytest.raises(TypeError):
        await AsyncTrader(folder, patience=0).send("buy", object(), "ACME", limit=1)
    assert daemon.posted == []


@scripted
async def test_a_proxys_error_in_json_leaves_the_order_in_doubt(daemon, folder):
    for status, body in [(504, {"error": "Gateway Timeout", "message": ""}), (503, {"error": "down", "message": ""}), (502, [])]:
        daemon.answers = [web.json_response(body, status=status)]
        with pytest.raises(InDoubt):
            await AsyncTrader(folder, patience=0).send("buy", 1, "ACME", limit=1)


@scripted
async def test_an_order_and_the_wait_for_its_id_share_one_patience(daemon, folder):
    """Each call takes a second of the client's clock."""
    daemon.status["settled"], daemon.answers = None, ["not_ready"] * 10

    def monotonic():
        daemon.status["settled"] = 7 if len(daemon.paths) >= 3 else None
        return 1 + len(daemon.paths)

    with mock.patch("quillmark.link.time", mock.Mock(monotonic=monotonic)), pytest.raises(Refused):
        await AsyncTrader(folder, patience=5).send("buy", 1, "ACME", limit=1)
    assert daemon.paths == ["status"] * 4 + ["orders"]


@scripted
async def test_nothing_goes_to_the_port_of_a_daemon_that_has_stopped(daemon, folder):
    fcntl.flock(daemon.lock, fcntl.LOCK_UN)
    with pytest.raises(Unreachable):
        await AsyncTrader(folder, patience=0).send("buy", 1, "ACME", limit=1, id="a")
    assert daemon.posted == []


@scripted
async def test_a_makers_prices_are_never_sent_late(daemon, folder):
    daemon.answers = ["not_ready"]
    with pytest.raises(Refused):
        await AsyncMaker(folder).quote(Rule(symbol="ACME", bid=[1, None, None, None], fills=[1, 0, 0, 0]))
    assert [body["rule"][0]["bid"] for body in daemon.posted] == [[1, None, None, None]]


@numbers.Integral.register
class Whole:
    """An integer that is no `int`, as a data frame has them."""

    def __index__(self):
        return 5


@scripted
async def test_a_number_of_any_type_is_written_exactly_and_with_no_exponent(daemon, folder):
    trader, five = AsyncTrader(folder, patience=0), Whole()
    daemon.records, daemon.answers = [order(1, "queued")], ["bad_size"] * 100
    for limit, text in [(Decimal("1E+1"), "10"), (1e-7, "0.0000001"), (Fraction(81, 8), "10.125"), (five, "5")]:
        leg = Leg(side="buy", size=five, symbol="ACME", limit=limit, slice=five)
        for call in [
            trader.send("buy", five, "ACME", limit=limit, retry_slots=five),
            trader.replace("o1", size=five, limit=limit),
            trader.send_parent(leg, slots=five),
        ]:
            with pytest.raises(Refused):
                await call
            terms = daemon.posted[-1].get("legs", daemon.posted)[-1]
            assert (terms["size"], terms["limit"]) == (5, text)
    with pytest.raises(Refused):
        await AsyncMaker(folder).quote(Rule(symbol="ACME", fair=Decimal("1E+2"), fills=(five, 0, 0, 0)), life_slots=five)
    assert daemon.posted[-1] | daemon.posted[-1]["rule"][0] == daemon.posted[-1] | {
        "life_slots": 5,
        "symbol": "ACME",
        "fair": "100",
        "fills": [5, 0, 0, 0],
    }
    assert len(await trader.history(five)) == 1


def test_a_price_that_is_no_number_is_not_sent_as_none():
    with pytest.raises(ValueError, match="finite"):
        Rule(symbol="ACME", spread_bps=1, fair=float("nan"), fills=[1, 0, 0, 0])


@scripted
async def test_a_cut_loses_no_fill_however_many_pages_it_lasts(daemon, folder):
    daemon.records = [order(1, "queued"), *map(order, range(2, 1500))]
    daemon.status["settled"] = 1499
    async with AsyncTrader(folder).events() as events:
        assert booked(await daemon.tell(events, order(1500))) == [(1500, False)]
        told = await daemon.tell(events, records=[order(1, slot=4000), *map(order, range(2, 4000))])
        assert booked(told) == [(slot, False) for slot in range(1501, 4001)]
        assert await daemon.tell(events, order(3999, "queued"), order(3999)) == []


@scripted
async def test_a_fill_that_a_backup_finds_again_is_booked_once_and_undone_once(daemon, folder):
    daemon.status["settled"] = 0
    async with AsyncTrader(folder).events() as events:
        assert len(booked(await daemon.tell(events, order(1, done=False), order(1), order(2, slot=5)))) == 2
        assert await daemon.tell(events, records=[order(1, "unknown", revision=9)]) == []
        found = {"id": "found:5", "slot": 5}
        assert booked(await daemon.tell(events, order(1, revision=10), order(2, **found))) == []
        daemon.status["halted"] = "it is"
        told = await daemon.tell(events, records=[order(1), order(2, "void", **found)])
        assert booked(told) == [(5, True)] and told[-1].id == "o2"


@scripted
async def test_a_makers_fills_are_told_once_though_a_backup_numbers_them_anew(daemon, folder):
    daemon.records, daemon.status["settled"] = [fill(1, 1)], 1
    async with AsyncMaker(folder).events() as events:
        assert booked(await daemon.tell(events, fill(2, 5), fill(3, 5), fill(4, 6))) == [(5, False)] * 2 + [(6, False)]
        assert booked(await daemon.tell(events, records=[fill(1, 1), fill(2, 6), fill(3, 7)])) == [(7, False)]
        assert booked(await daemon.tell(events, fill(3, 7), fill(4, 5), fill(5, 5), fill(3, 7, True))) == [(7, True)]


@scripted
async def test_a_makers_fill_is_news_if_it_is_told_after_the_entry_though_it_traded_before(daemon, folder):
    old, untold = fill(1, 6) | {"told_in": 7}, fill(2, 7) | {"told_in": 8}
    for is_cut in (False, True):
        daemon.records = [old]
        async with AsyncMaker(folder).events() as events:
            assert booked(await daemon.tell(events, untold, records=[old, untold] if is_cut else None)) == [(7, False)]


@scripted
async def test_a_makers_fill_comes_again_when_a_successor_tells_what_a_halt_undid(daemon, folder):
    first, again = fill(1, 8) | {"told_in": 9}, fill(2, 8) | {"told_in": 20}
    undone = first | {"void": True}
    async with AsyncMaker(folder).events() as events:
        assert booked(await daemon.tell(events, first, undone)) == [(8, False), (8, True)]
        daemon.status["earlier_halts"] += 1
        assert booked(await daemon.tell(events, records=[undone, again])) == [(8, False)]
        assert booked(await daemon.tell(events, records=[undone, again])) == []


@scripted
async def test_an_old_fill_is_undone_at_a_successor_though_the_halt_was_never_seen(daemon, folder):
    for client, kept, undone in [
        (AsyncTrader, order, order(1, "void")),
        (AsyncMaker, lambda n: fill(n, n), fill(1, 1, True)),
    ]:
        daemon.records, daemon.status["settled"] = [], 0
        async with client(folder).events() as events:
            assert len(booked(await daemon.tell(events, records=list(map(kept, range(1, 1100)))))) == 1099
            daemon.status["earlier_halts"] += 1
            assert booked(await daemon.tell(events, records=[undone, *daemon.records[1:]])) == [(1, True)]


@scripted
async def test_a_read_that_times_out_does_not_end_the_events(daemon, folder):
    daemon.status["settled"] = 0
    async with AsyncTrader(folder).events() as events:
        await daemon.tell(events)
        with pytest.raises(TimeoutError):
            await asyncio.wait_for(anext(events), 0.01)
        assert booked(await daemon.tell(events, records=[order(1)])) == [(1, False)]


@scripted
async def test_reads_that_keep_timing_out_get_every_fill_on_one_connection(daemon, folder):
    async with AsyncTrader(folder).events() as events:
        await daemon.tell(events)
        for _ in range(50):
            with pytest.raises(TimeoutError):
                await asyncio.wait_for(anext(events), 0.002)
        assert len(daemon.sockets) == 1 and not daemon.sockets[0].closed
        assert booked(await daemon.tell(events, order(8))) == [(8, False)]


@scripted
async def test_a_fill_from_before_the_subscription_is_not_given_after_a_cut(daemon, folder):
    cancelled = [order(number, "unfilled", slot=3, done=True) for number in range(3, 1100)]
    daemon.records = [order(1, "queued"), order(2, slot=5), *cancelled]
    async with AsyncTrader(folder).events() as events:
        await daemon.tell(events)
        assert booked(await daemon.tell(events, records=[*daemon.records, order(1100)])) == [(1100, False)]


@scripted
async def test_an_id_that_had_ended_unfilled_fills_after_a_restore(daemon, folder):
    async with AsyncTrader(folder).events() as events:
        await daemon.tell(events, order(8, "unfilled", done=True))
        await daemon.tell(events, records=[])
        told = await daemon.tell(events, order(8, "queued", slot=20, taken_ms=2), order(8, slot=20, taken_ms=2))
        assert booked(told) == [(20, False)] and [it.state for it in told[:2]] == ["queued", "filled"]


@scripted
async def test_events_end_a_working_order_that_a_backup_lacks(daemon, folder):
    async with AsyncTrader(folder).events() as events:
        await daemon.tell(events, order(8, "queued"))
        told = await daemon.tell(events, records=[])
        assert [it.id for it in told if isinstance(it, Order) and not it.working] == ["o8"]
        assert [it.state for it in told] == ["unfilled"] and await daemon.tell(events, records=[]) == []


@scripted
async def test_an_order_that_a_backup_lacks_ends_only_after_the_fill_that_is_found_for_it(daemon, folder):
    async with AsyncTrader(folder).events() as events:
        await daemon.tell(events, order(8, "queued"))
        daemon.of_unknown_ids, status = "not_ready", {"type": "status"} | daemon.status
        assert await daemon.tell(events, records=[]) == [] and await daemon.tell(events, status) == []
        daemon.of_unknown_ids, daemon.records = "id_in_use", [order(9, id="found:9")]
        found, execution, ending = await daemon.tell(events, status, *daemon.records, status)
        assert (found.id, booked([execution])) == ("found:9", [(9, False)])
        assert (ending.id, ending.state, ending.working, ending.why) == ("o8", "forgotten", False, "see found:9")


@scripted
async def test_an_id_that_is_taken_again_after_a_restore_is_not_told_to_have_ended(daemon, folder):
    async with AsyncTrader(folder).events() as events:
        await daemon.tell(events, order(8, "queued"))
        told = await daemon.tell(events, records=[order(8, "queued", taken_ms=2)])
        assert [(it.state, it.taken_ms) for it in told] == [("queued", 2)]


@scripted
async def test_events_end_a_working_parent_that_a_backup_lacks(daemon, folder):
    parent = {"type": "parent", "id": "b", "state": "working", "why": None, "legs": [], "user": "", "last_slot": 9}
    async with AsyncTrader(folder).events() as events:
        await daemon.tell(events, parent | {"cancel": None, "revision": 1, "warning": ""})
        assert [(it.id, it.state) for it in await daemon.tell(events, records=[])] == [("b", "stopped")]
        assert await daemon.tell(events, records=[]) == []


@scripted
async def test_a_subscription_waits_for_a_restored_daemon_to_read_its_old_fills(daemon, folder):
    daemon.status["sent"] = 30
    entering = asyncio.create_task(AsyncTrader(folder).events().__aenter__())
    while daemon.paths.count("status") < 2 and not entering.done():
        await asyncio.sleep(0.01)
    daemon.status |= {"settled": 29, "sent": 40}
    events = await entering
    assert booked(await daemon.tell(events, order(20), order(30))) == [(30, False)]
    await events.__aexit__()


@scripted
async def test_a_long_day_comes_whole_and_exact_though_its_first_table_is_cut_short(daemon, folder):
    terms = {"time": "2027-01-04T09:30:00.250Z", "slot": 1, "symbol": "A]", "side": "buy", "void": False}
    terms = dict.fromkeys(Trade.__annotations__) | terms | {"price": "0.10", "value": "720575940379279.35"}
    lots = [1 + number if number % 2 else f"0.{number}1" for number in range(2000)]
    lines = [json.dumps(terms | {"number": number, "lots": size}) for number, size in enumerate(lots)]
    daemon.answers = ["[" + ",\n".join(lines[:900]), "[" + ",\n".join(lines) + "]", "[]"]
    trades = list(await AsyncTrader(folder).each_trade())
    assert [repr(it.lots) for it in trades] == [repr(it if isinstance(it, int) else Decimal(it)) for it in lots]
    assert {(str(it.price), str(it.value), it.symbol) for it in trades} == {("0.10", "720575940379279.35", "A]")}
    assert await AsyncTrader(folder).trades() == []


@scripted
async def test_an_id_of_dots_cancels_no_other_order(daemon, folder):
    daemon.answers = ["not_found"]
    with pytest.raises(Refused):
        await AsyncTrader(folder).cancel("..")
    assert daemon.paths == ["orders/../cancel"]


@scripted
async def test_the_example_trader_fails_on_a_fill_whose_proof_is_a_mismatch(daemon, folder):
    command = [sys.executable, Path(__file__).parents[2] / "examples/trade.py", folder, "ACME", "1"]
    for proof, code in [("proved", 0), ("mismatch", 1)]:
        daemon.answers, daemon.records = [order(1, "queued")], [order(1, proof=proof)]
        example = await asyncio.create_subprocess_exec(*command, stderr=asyncio.subprocess.PIPE)
        _, said = await example.communicate()
        assert (example.returncode, b"stop trading" in said) == (code, code == 1)

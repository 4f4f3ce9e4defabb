"""The trader's and the maker's pages, in Chromium, at a real venue that trading.rs starts.

To use one of `quillmark up --dir D`, set QUILLMARK_LOCAL to D/local, and QUILLMARK_PROGRAM to the program.
Where a press must follow a change closely, the page's clock is held, so a busy machine only makes these slower.
"""

import contextlib
import json
import os
import shutil
import signal
import subprocess
from pathlib import Path

import pytest
from playwright.sync_api import expect, sync_playwright
from quillmark import Trader

LOCAL, PROGRAM = Path(os.environ["QUILLMARK_LOCAL"]), os.environ["QUILLMARK_PROGRAM"]
TRADER, MAKER = LOCAL / "spare-trader", LOCAL / "maker"
LONG = 120
expect.set_options(timeout=1000 * LONG)


def run(folder, *words):
    return subprocess.run([PROGRAM, *words, "--daemon", folder], check=True, capture_output=True, text=True).stdout


@pytest.fixture(scope="module")
def browser():
    with sync_playwright() as playwright:
        yield playwright.chromium.launch(executable_path=shutil.which("chromium"))


@pytest.fixture(scope="module")
def daemon():
    with subprocess.Popen([PROGRAM, "trader", TRADER, "--listen", "127.0.0.1:0"], stdout=subprocess.DEVNULL) as process:
        yield process
        process.kill()


@pytest.fixture
def trader(daemon):
    trader = Trader(TRADER, patience=LONG)
    trader.quotes()
    yield trader
    trader.cancel_all()
    for order in trader.working():
        trader.wait(order)


@pytest.fixture
def blank(browser):
    with browser.new_context(viewport={"width": 1280, "height": 1600}) as context:
        context.set_default_timeout(1000 * LONG)
        page, errors = context.new_page(), []
        page.on("pageerror", lambda error: errors.append(error))
        page.clock.install()
        yield page
        assert not errors


def load(page):
    page.goto(run(TRADER, "page").strip())
    expect(page.locator("#worth")).to_contain_text("The reference is")
    expect(page.locator("#balances")).to_contain_text("cash")
    # Holding the clock moves it on, and the page would give up on lists that were still on their way.
    expect(page.locator("#blotter td").first).to_be_visible()
    return page


@pytest.fixture
def page(blank, trader):
    return load(blank)


def questions(page, answer):
    asked = []
    page.on("dialog", lambda dialog: (asked.append(dialog.message), dialog.accept() if answer else dialog.dismiss()))
    return asked


def rest(trader, *sizes):
    return [trader.send("buy", size, "ACME", limit="50", retry_slots=3000) for size in sizes]


def line(page, size):
    return page.locator("#working li", has_text=f"buy {size} ACME, limit")


def middle(button):
    box = button.bounding_box()
    return box["x"] + box["width"] / 2, box["y"] + box["height"] / 2


@contextlib.contextmanager
def clock_held(page):
    page.clock.pause_at(page.evaluate("Date.now()") / 1000 + 5)
    page.clock.run_for(1100)
    yield
    page.clock.resume()


def click(page, place):
    """Returns once the daemon has answered whatever the click has asked of it."""
    calls = []
    page.on("request", lambda request: calls.append(request))
    page.mouse.click(*place)
    page.evaluate("fetch('mark.svg').then(() => {})")
    for call in calls.copy():
        call.response()


def cancelled(trader, orders):
    return [order.size for order in orders if trader.order(order).cancel]


def type_order(page, **fields):
    for name, value in fields.items():
        page.fill(f"[name={name}]", str(value))


def with_size(trader, size):
    return [order for order in trader.history() if order.size == size]


def test_a_double_click_on_cancel_cancels_one_order(page, trader):
    orders = rest(trader, 21, 22, 23, 24)
    expect(line(page, 24)).to_be_visible()
    with clock_held(page):
        place = middle(line(page, 22).get_by_role("button", name="cancel"))
        click(page, place)
        expect(page.locator("#blotter tr", has_text="buy 22 ")).to_contain_text("unfilled")
        page.clock.run_for(200)
        click(page, place)
    assert cancelled(trader, orders) == [22]


def test_a_cancel_just_after_another_order_has_ended_hits_its_own(page, trader):
    orders = rest(trader, 5, 6, 7)
    expect(line(page, 7)).to_be_visible()
    with clock_held(page):
        place = middle(line(page, 6).get_by_role("button", name="cancel"))
        trader.cancel(orders[0])
        expect(page.locator("#blotter tr", has_text="buy 5 ")).to_contain_text("unfilled")
        page.clock.run_for(100)
        click(page, place)
    assert cancelled(trader, orders) == [5, 6]


def test_a_press_just_after_the_lines_have_moved_does_nothing_and_says_so(page, trader):
    orders = rest(trader, 15, 16, 17)
    expect(line(page, 17)).to_be_visible()
    with clock_held(page):
        place = middle(line(page, 16).get_by_role("button", name="cancel"))
        trader.cancel(orders[0])
        expect(page.locator("#blotter tr", has_text="buy 15 ")).to_contain_text("unfilled")
        page.clock.run_for(3100)
        assert line(page, 15).count() == 0
        click(page, place)
        assert cancelled(trader, orders) == [15]
        expect(page.locator("#missed")).to_be_visible()
        page.clock.run_for(1100)
        click(page, place)
    assert cancelled(trader, orders) == [15, 17]


def test_a_limit_is_asked_about_once_the_reference_has_gone_stale(blank, trader):
    is_stale = False

    def pass_on(socket, text):
        event = json.loads(text)
        if is_stale and event["type"] == "quotes":
            event["assets"] = [asset | {"reference": None} for asset in event["assets"]]
        socket.send(json.dumps(event))

    blank.route_web_socket("**/stream", lambda it: it.connect_to_server().on_message(lambda text: pass_on(it, text)))
    page, asked = load(blank), questions(blank, False)
    is_stale = True
    expect(page.locator("#worth")).to_contain_text("no fresh reference")
    page.check("[value=sell]")
    type_order(page, size=250, limit="10.05", retry_slots=30)
    page.click("#send")
    assert len(asked) == 1 and "below the last reference" in asked[0]
    expect(page.locator("#refusal")).to_have_text("Nothing was sent.")
    assert not with_size(trader, 250)


def test_a_double_click_on_replace_makes_one_order(page, trader):
    [old] = rest(trader, 31)
    questions(page, True)
    line(page, 31).get_by_role("button", name="replace").click()
    type_order(page, size=32)
    page.dblclick("#send")
    expect(page.locator("#send")).to_have_text("Send")
    assert [order.replaces for order in with_size(trader, 32)] == [old.id]
    expect(page.locator("#refusal")).to_be_hidden()


def test_a_block_that_is_sent_twice_at_once_leaves_no_warning_and_a_plain_ticket(page, trader):
    questions(page, True)
    type_order(page, size=18, limit=50, retry_slots=20, slice=9)
    expect(page.locator("#send")).to_be_enabled()
    with page.expect_response(lambda it: it.request.method == "POST" and it.status == 200) as repeat:
        page.evaluate("ticket.requestSubmit(), ticket.requestSubmit()")
    repeat.value.body()
    trader.cancel_all()
    expect(page.locator("#parents")).to_contain_text("stopped")
    assert (page.locator("#refusal").is_visible(), page.input_value("[name=slice]")) == (False, "")


def test_a_replace_that_is_too_late_tells_of_the_fill(page, trader):
    questions(page, True)
    # The replace must come after the packet has gone, and before its verdict.
    for size in range(100, 130):
        order = trader.send("buy", size, "ACME", limit="150", retry_slots=300)
        with page.expect_response("**/replace") as answer:
            page.wait_for_function(
                """(size) => {
                  const line = [...document.querySelectorAll("#working li")].find((it) => it.textContent.includes(`buy ${size} `));
                  if (line && keep.hidden) line.querySelectorAll("button")[1].onclick();
                  if (!line || line.textContent.includes("queued")) return false;
                  ticket.limit.value = "151";
                  ticket.requestSubmit();
                  return true;
                }""",
                arg=size,
            )
        if answer.value.json().get("replacement") and trader.wait(order).state == "filled":
            expect(page.locator("#answer")).to_contain_text(f"buy {size} ACME is filled at")
            return
        page.evaluate("keep.onclick()")
    pytest.fail("no replace was pending and then too late")


def test_a_replacement_that_only_the_second_press_brings_is_told_as_new(page, trader):
    [old] = rest(trader, 33)
    questions(page, True)
    line(page, 33).get_by_role("button", name="replace").click()
    type_order(page, size=34)
    page.route("**/replace", lambda route: route.abort(), times=1)
    page.click("#send")
    expect(page.locator("#refusal")).to_contain_text("did not answer")
    page.click("#send")
    expect(page.locator("#send")).to_have_text("Send")
    assert [order.replaces for order in with_size(trader, 34)] == [old.id]
    assert not page.locator("#refusal").is_visible()


def test_a_replacement_whose_answer_was_lost_is_told_as_a_repeat(page, trader):
    rest(trader, 35)
    questions(page, True)
    line(page, 35).get_by_role("button", name="replace").click()
    type_order(page, size=36)
    page.route("**/replace", lambda route: (route.fetch(), route.abort()), times=1)
    page.evaluate("ticket.requestSubmit()")
    expect(page.locator("#unanswered")).to_contain_text("a replacement")
    page.evaluate("ticket.requestSubmit()")
    expect(page.locator("#refusal")).to_contain_text("Nothing new was sent")
    assert len(with_size(trader, 36)) == 1


def test_a_blocks_cancel_that_is_lost_goes_again_and_a_new_load_shows_how_it_ended(page, trader):
    questions(page, True)
    type_order(page, size=38, limit=50, retry_slots=3000, slice=19)
    page.click("#send")
    block = page.locator("#parents li", has_text="buy 38 ACME, limit 50")
    expect(page.locator("#blotter")).to_contain_text("ACME, a slice")
    page.route("**/parents/*/cancel", lambda route: route.abort(), times=1)
    block.get_by_role("button", name="cancel").press("Enter")
    expect(block).to_contain_text("stopped: 0 of 38 ACME")
    expect(block.locator(".bad")).to_be_hidden()
    page.reload()
    expect(block).to_contain_text("stopped: 0 of 38 ACME; it was cancelled")


def with_status(page, **changes):
    """Has every status that the page gets say so."""

    def pass_on(socket, text):
        event = json.loads(text)
        socket.send(json.dumps(event | changes if event["type"] == "status" else event))

    page.route("**/v1/status", lambda route: route.fulfill(json=route.fetch().json() | changes))
    page.route_web_socket("**/stream", lambda it: it.connect_to_server().on_message(lambda text: pass_on(it, text)))


def test_a_size_may_have_a_comma_for_its_point(blank, trader):
    with_status(blank, lot_sizes={"ACME": "0.01"})
    page = load(blank)
    questions(page, True)
    for size, meant in [("0,05", "0.05"), ("0,050", "0.05"), ("2,5", "2.5")]:
        type_order(page, size=size, limit=50)
        with page.expect_response(lambda it: it.request.method == "POST") as answer:
            page.click("#send")
        assert answer.value.request.post_data_json["size"] == meant
    type_order(page, size="2,500")
    page.click("#send")
    expect(page.locator("#refusal")).to_contain_text("must be a plain decimal")
    page.unroute_all(behavior="ignoreErrors")


@pytest.mark.parametrize("folder", [TRADER, MAKER], ids=["trader", "maker"])
def test_a_page_says_when_the_venue_serves_no_orders(blank, trader, folder):
    with_status(blank, unserved="fewer than three nodes answered")
    blank.goto(run(folder, "page").strip())
    expect(blank.locator("#notice")).to_contain_text("serves no orders, as fewer than three nodes answered")
    assert "good" not in blank.locator("#link").get_attribute("class")
    if folder == MAKER:
        expect(blank.locator("#assets .pill").first).to_have_text("not quoting")
        expect(blank.locator("#figures")).to_contain_text("0 of")
    blank.unroute_all(behavior="ignoreErrors")


def test_the_ticket_replaces_no_order_that_has_ended(page, trader):
    [order] = rest(trader, 70)
    line(page, 70).get_by_role("button", name="replace").click()
    trader.cancel(order)
    expect(page.locator("#send")).to_contain_text("has ended")
    expect(page.locator("#send")).to_be_disabled()


def test_an_order_that_is_sent_again_after_a_hung_daemon_is_one_order(page, trader, daemon):
    questions(page, True)
    type_order(page, size=41, limit=50)
    expect(page.locator("#send")).to_be_enabled()
    daemon.send_signal(signal.SIGSTOP)
    try:
        page.evaluate("ticket.requestSubmit()")
        expect(page.locator("#refusal")).to_contain_text("did not answer")
    finally:
        daemon.send_signal(signal.SIGCONT)
    while page.input_value("[name=size]"):
        page.click("#send")
        expect(page.locator("#answer")).not_to_have_text("Sending…")
    assert len(with_size(trader, 41)) == 1


def test_a_double_click_on_halt_only_halts_and_its_notice_goes_with_the_halt(page, trader):
    asked = questions(page, False)
    try:
        with clock_held(page):
            place = middle(page.locator("#halt"))
            click(page, place)
            expect(page.locator("#unhalt")).to_be_visible()
            page.clock.run_for(150)
            click(page, place)
    finally:
        run(TRADER, "unhalt")
    expect(page.locator("#halt")).to_be_visible()
    assert (asked, page.locator("#brake").is_visible()) == ([], False)


def test_the_focus_stays_near_an_order_that_is_cancelled_by_keyboard(page, trader):
    orders = rest(trader, 81, 82)
    line(page, 82).get_by_role("button", name="cancel").press("Enter")
    expect(line(page, 82)).to_have_count(0)
    page.keyboard.press("Enter")
    page.keyboard.press("Tab")
    expect(line(page, 81).get_by_role("button", name="cancel")).to_be_focused()
    assert cancelled(trader, orders) == [82]


def test_a_phone_shows_the_result_of_cancel_all_where_it_was_pressed(page, trader):
    page.set_viewport_size({"width": 390, "height": 600})
    rest(trader, 91, 92, 93)
    expect(line(page, 93)).to_be_visible()
    button = page.locator("#cancel-all")
    button.evaluate("(it) => it.scrollIntoView({ block: 'end' })")
    button.press("Enter")
    expect(page.get_by_text("The cancel was taken")).to_be_in_viewport()


def test_a_rule_whose_cap_has_room_for_one_slots_quotes_is_shown_as_quoting_while_their_report_is_awaited(blank):
    waits, why = False, "its cap is taken up by quotes whose reports have not come"
    quoting = None

    def has_prices(rule):
        return not rule["withheld"] and any(band["bid"] or band["ask"] for band in rule["offer"]["bands"])

    def pass_on(route):
        # The first answer with prices stands, as a busy venue may leave any later packet empty for reasons of its own.
        nonlocal quoting
        if not quoting or not (waits or has_prices(quoting["rules"][0])):
            quoting = route.fetch().json()
        for it in quoting["rules"] if waits else []:
            bands = [band | {"bid": None, "ask": None} for band in it["offer"]["bands"]]
            it |= {"waits": True, "withheld": why, "offer": it["offer"] | {"bands": bands}}
        route.fulfill(json=quoting)

    blank.route("**/v1/rules", pass_on)
    blank.goto(run(MAKER, "page").strip())
    card = blank.locator("#assets section").first
    expect(card.locator("td b").first).to_be_visible()
    expect(card.locator(".pill")).to_have_text("quoting")
    waits = True
    for _ in range(3):
        with blank.expect_response("**/v1/rules"):
            pass
    assert (card.locator(".pill").inner_text(), card.locator("td b").count() > 0) == ("quoting", True)
    blank.unroute_all(behavior="ignoreErrors")


def test_the_makers_page_says_pulled_only_until_quoting_resumes(blank):
    blank.goto(run(MAKER, "page").strip())
    try:
        blank.click("#pull")
        expect(blank.locator("#done")).to_contain_text("Pulled everything")
    finally:
        run(MAKER, "rule", "reset")
    expect(blank.locator("#done")).to_be_hidden()


CONTRAST = """(pill) => {
  const paint = Object.assign(document.createElement("canvas"), { width: 1, height: 1 }).getContext("2d");
  const light = (...colours) => {
    for (paint.fillStyle of colours) paint.fillRect(0, 0, 1, 1);
    const [red, green, blue] = [...paint.getImageData(0, 0, 1, 1).data].map((byte) => ((byte / 255 + 0.055) / 1.055) ** 2.4);
    return 0.05 + 0.2126 * red + 0.7152 * green + 0.0722 * blue;
  };
  const [own, card] = [pill, pill.closest(".card, body")].map((node) => getComputedStyle(node));
  return light(card.backgroundColor, own.backgroundColor) / light(own.color);
}"""


def test_the_headers_pill_is_legible_in_each_tone(page):
    for tone in ["good", "warn", "bad"]:
        contrast = f"(it) => ((it.className = 'pill {tone}'), ({CONTRAST})(it))"
        assert page.locator("#link").evaluate(contrast) >= 4.5, tone


def test_a_phone_lists_working_orders_oldest_first_with_legible_states_and_large_targets(blank, trader):
    trader.wait(trader.send("buy", 70, "ACME", limit="50"))
    sizes = [order.size for order in rest(trader, 71, 72, 73)]
    blank.set_viewport_size({"width": 390, "height": 800})
    # The stream's word on the newest order comes ahead of the lists.
    newest, streams, lists = {"type": "order"} | trader.working()[0].model_dump(mode="json"), [], []
    blank.route_web_socket("**/v1/stream", lambda route: (route.connect_to_server(), streams.append(route)))
    blank.route(lambda url: "/v1/working" in url or "/v1/orders?" in url, lambda route: lists.append(route))
    # The stream tells of one order in each slot, and the page would give up on its lists meanwhile.
    with clock_held(blank):
        with blank.expect_request("**/v1/working*"):
            blank.goto(run(TRADER, "page").strip())
        streams[0].send(json.dumps(newest))
        for size in sizes:
            expect(line(blank, size)).to_be_visible()
        for route in lists:
            route.continue_()
        expect(blank.locator("#blotter tr", has_text="buy 70 ").first).to_contain_text("unfilled")
    expect(blank.locator("#working li b")).to_contain_text([f"buy {size} ACME" for size in sizes])
    assert blank.locator("#blotter .pill", has_text="unfilled").first.evaluate(CONTRAST) >= 4.5
    assert min(it.bounding_box()["height"] for it in blank.locator(":is(button, input, select):visible").all()) >= 44

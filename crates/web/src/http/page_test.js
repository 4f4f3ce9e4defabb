// Runs the trader's page, whose source is given on standard input, with a daemon and a document that are stubs.

const assert = require("node:assert/strict");

// All but its imports, and the loop that follows the daemon.
const source = require("node:fs").readFileSync(0, "utf8").replace(/^(import .*$|export )/gm, "").split("\nsetInterval(")[0];

// Loads the page in a new tab of the browser that has this storage.
function open(localStorage = {}, account = "trader0", more = {}) {
  const [elements, calls, nothing] = [{}, [], () => {}];
  const $ = (id) => (elements[id] ??= {
    scrollIntoView: nothing, addEventListener: (_, handle) => (elements[id].handle = handle), replaceChildren: (...children) => (elements[id].children = children),
    side: {}, limit: { focus: nothing }, retry_slots: {}, size: {}, slice: {}, min_slice: {}, minutes: {}, symbol: [0], rows: [], append: (row) => (row.remove = () => (row.isGone = true), elements[id].rows.push(row)),
  });
  let typed;
  const globals = {
    $, el: (_, __, ...children) => ({ children }), grouped: nothing, lines: nothing, pill: nothing, rows: (id, cells, ifEmpty) => Object.assign($(id), { cells, ifEmpty }), showLink: (...shown) => ($("link").shown = shown), addEventListener: nothing,
    holdFocus: nothing, removeLine: (row) => row.remove(), confirm: () => true, location: {}, localStorage, sessionStorage: {}, history: { replaceState: nothing }, crypto: require("node:crypto").webcrypto,
    FormData: function () { return Object.entries({ side: "buy", size: "1", symbol: "ACME", limit: "1", retry_slots: "0", ...typed }); },
    fetch: (path, { body }) => new Promise((resolve, reject) => body && calls.push({ ...JSON.parse(body), path, resolve, reject })),
    ...more,
  };
  const page = new Function(...Object.keys(globals), `${source}; return { edit, follow, showStatus, showOrders, takeQuotes, showQuotes, showFailure, showBalances }`)(...Object.values(globals));
  const { showStatus } = page;
  let settled = 0;
  showStatus({ settled, account });
  // Sends an order in a later slot. Its answer is an error's name, "taken", "known" or "silence", and gives what the page then says.
  const send = (changes) => {
    typed = changes;
    showStatus({ settled: ++settled, account, slot_ms: 1000 });
    const handled = elements.ticket.handle({ preventDefault: nothing });
    const { id, size, limit, path, resolve, reject } = calls.pop() ?? {};
    const answer = async (error, value = {}) => {
      const status = { taken: 201, known: 200 }[error];
      if (error === "silence") reject(new TypeError());
      else resolve({ ok: !!status, status, json: async () => (status ? value : { error, message: error }) });
      await handled;
      return elements.refusal.textContent;
    };
    return { id, size, limit, path, answer };
  };
  // Each is a text and a button.
  const listed = () => $("unanswered").children.map((line) => line.children);
  return Object.assign(send, { ...page, $, calls, listed, size: $("ticket").size });
}

// A browser whose page has sent one order, and had this answer, if any.
async function browserAfter(answer) {
  const storage = {};
  const tab = open(storage);
  const first = tab();
  if (answer) await first.answer(answer);
  return { storage, tab, id: first.id };
}

async function checkLoads() {
  for (const answer of [null, "silence", "stopped", "unauthorized"]) {
    const { storage, id } = await browserAfter(answer);
    await open(storage)().answer("not_ready");
    assert.equal(open(storage)({ limit: " 1.00", retry_slots: "5" }).id, id, `it could trade twice after ${answer} and a new load`);
    assert.match(open(storage).listed()[0][0], /buy 1 ACME, limit 1.*may have got through/);
  }
  for (const answer of ["taken", "not_ready"]) {
    assert.deepEqual((await browserAfter(answer)).storage, {}, `it stores an order that was ${answer}`);
  }
  {
    const { storage, tab, id } = await browserAfter("silence");
    for (const changes of [{ side: "sell" }, { size: "2" }, { symbol: "BOLT" }, { limit: "1.01" }]) {
      const other = open(storage)(changes);
      assert.notEqual(other.id, id, "another order has the kept id");
      await other.answer("taken");
    }
    assert.notEqual(open(storage, "trader1")().id, id, "another account has the kept id");
    const later = open(storage);
    const again = later();
    assert.equal(again.id, id, "other orders made it forget");
    assert.match(await again.answer("known"), /Nothing new was sent/, "an old order passes for a new one");
    assert.deepEqual(later.listed(), []);
    const second = later();
    assert.notEqual(second.id, id);
    await second.answer("silence");
    const stale = tab();
    assert.equal(stale.id, id, "the first tab still says that this is safe");
    await stale.answer("known");
    assert.equal(open(storage)().id, second.id, "one tab made another forget");
  }
  {
    const { storage, id } = await browserAfter("silence");
    const later = open(storage);
    later.listed()[0][1].onclick();
    assert.deepEqual([storage, later.listed()], [{}, []]);
    assert.notEqual(later().id, id, "a new order with the same terms cannot be placed");
  }
  for (const answer of ["taken", "known", "id_in_use"]) {
    const { tab } = await browserAfter("silence");
    await tab().answer(answer);
    assert.equal(tab.size.value, "", `a double click trades twice after ${answer}`);
  }
  const full = new Proxy({}, { set() { throw new Error(); } });
  assert.equal(open(full)().id, undefined, "it sends an id that it has not stored");
}

async function keepsIdAfter(...answers) {
  const send = open();
  let last;
  for (const answer of answers) await (last = send()).answer(answer);
  const { id } = send();
  assert.ok(id === last.id || id.startsWith(`after:${answers.length + 1}:`), id);
  return id === last.id;
}

function checkNumbers() {
  for (const text of ["1,5", "1.5", "1 500", "1e3", "0x10", "-5", "5000000000"]) {
    for (const field of ["size", "retry_slots"]) {
      const tab = open();
      assert.equal(tab({ [field]: text }).id, undefined, `it sends ${text} as a ${field}`);
      assert.match(tab.$("refusal").textContent, /Nothing was sent/);
    }
  }
  assert.equal(open()({ size: " 15 " }).size, 15);
  assert.deepEqual(["101,25", "101,5", "1,012"].map((limit) => open()({ limit }).limit), ["101.25", "101.5", "1,012"]);
}

function checkBadNews() {
  const tab = open();
  tab.showStatus({ ready: false, halted: "the venue is halted", trouble: "the venue is halted", alarm: "a forged packet" });
  assert.deepEqual([tab.$("notice").textContent, tab.$("send").disabled], ["the venue is halted\nAlarm: a forged packet", true]);
  tab.showOrders({ number: 1, revision: 1, state: "filled" }, { number: 1, revision: 2, state: "void" });
  assert.match(tab.$("blotter").cells[0][5], /undone/);
  tab.showStatus({ ready: true });
  assert.deepEqual([tab.$("notice").hidden, tab.$("link").shown[2]], [true, undefined]);
  tab.showFailure(new TypeError());
  assert.match(tab.$("link").shown[2], /does not answer/);
}

async function checkStops() {
  const tab = open();
  const order = (number, state, revision = 1) => ({ number, id: `o${number}`, state, revision, tries: revision, reason: "no_quote" });
  tab.showOrders(order(1, "queued"), order(2, "unknown"));
  for (let number = 3; number < 70; number++) tab.showOrders(order(number, "filled"));
  tab.showOrders(order(1, "placed", 2), order(1, "queued", 3));
  const lines = tab.$("working").rows;
  assert.deepEqual(lines.map((line) => line.isGone), [undefined, undefined], "a working order has lost its button, or has a new one");
  const stopped = lines[0].children[1].onclick();
  tab.calls.pop().reject(new TypeError());
  while (!tab.calls.length) await new Promise((resume) => setTimeout(resume, 20));
  assert.equal(tab.calls[0].path, "v1/orders/o1/stop");
  tab.calls.pop().resolve({ ok: true, json: async () => order(1, "unfilled", 4) });
  await stopped;
  assert.deepEqual([lines[0].children[1].disabled, tab.$("blotter").cells.length], [true, 52]);
  await new Promise((resume) => setTimeout(resume, 3000));
  assert.deepEqual(lines.map((line) => line.isGone), [true, undefined]);
}

async function checkUnsavedStop() {
  const tab = open();
  tab.showOrders({ number: 1, id: "o1", state: "queued", revision: 1 });
  const [, button, , , trouble] = tab.$("working").rows[0].children;
  const stopped = button.onclick();
  tab.calls.pop().resolve({ ok: false, json: async () => ({ error: "not_saved", message: "it has acted" }) });
  while (!tab.calls.length) await new Promise((resume) => setTimeout(resume, 20));
  assert.match(trouble.textContent, /^Not saved yet: it has acted/);
  tab.calls.pop().resolve({ ok: true, json: async () => ({ number: 1, id: "o1", state: "placed", stopped: true, revision: 2 }) });
  await stopped;
  assert.ok(trouble.hidden);
}

async function checkUnansweredReplacement() {
  const storage = {};
  const tab = open(storage);
  tab.edit({ id: "old", state: "queued", side: "buy", size: 1, symbol: "ACME", limit: "0.9" });
  const first = tab();
  await first.answer("silence");
  tab.edit(null);
  assert.match(open(storage).listed()[0][0], /replacement/);
  for (const again of [open(storage)(), tab()]) {
    assert.deepEqual([again.path, again.id], ["v1/orders/old/replace", first.id], "both orders could fill");
    await again.answer("taken");
  }
  assert.deepEqual(storage, {});
  assert.equal(tab().path, "v1/orders");
}

const resting = (id, size) => ({ id, state: "queued", side: "buy", size, symbol: "ACME", limit: "0.9" });

async function checkTicketThatHasMovedOn() {
  const tab = open();
  tab.edit(resting("a", 1));
  const first = tab();
  assert.ok(tab.$("keep").hidden, "it offers to leave an order whose replacement is on its way");
  tab.edit(resting("b", 2));
  await first.answer("taken");
  assert.deepEqual([tab.size.value, tab.$("keep").hidden], [2, false]);
  const second = tab();
  assert.equal(second.path, "v1/orders/b/replace", "the answer for one order made another's replacement a new order");
  await second.answer("silence");
  assert.deepEqual([tab.$("keep").hidden, tab.$("keep").textContent], [false, "Start a new order"]);
}

async function checkPlainOrderLikeALostReplacement() {
  const ended = (id, number) => ({ ...resting(id, 1), number, revision: 2, state: "filled", price: "1", taken_ms: 1 });
  for (const answer of ["known", "too_late"]) {
    const storage = {};
    const tab = open(storage);
    tab.edit(resting("old", 1));
    const first = tab();
    await first.answer("silence");
    const later = open(storage);
    assert.match(await later().answer(answer, { order: ended("old", 1), replacement: ended(first.id, 2), repeated: true }), /Nothing new was sent/);
    assert.ok(later.$("answer").hidden, "an old order's ending passes for this one's");
    assert.equal(later().path, "v1/orders");
  }
}

function checkQuestions() {
  const asked = [];
  const tab = open({}, "trader0", { grouped: String, confirm: (question) => !asked.push(question) });
  tab.takeQuotes({ slot: 5, assets: [{ symbol: "ACME", reference: "100", bands: [] }] });
  const question = (changes) => (tab({ limit: "100", ...changes }), asked.pop() ?? "");
  assert.match(question({ size: "250" }), /cash is not known/);
  tab.showBalances({ cash: "10000000.00", lots: { ACME: 10000 } });
  assert.match(question({ size: "25000" }), /25% of your cash/);
  assert.match(question({ side: "sell", size: "2500" }), /25% of your ACME/);
  for (const side of ["buy", "sell"]) assert.doesNotMatch(question({ side, size: "250" }), /your/i);
  assert.equal(question({ limit: " " }), "");
  assert.match(tab.$("refusal").textContent, /limit is blank/);
}

function checkTicketsReference() {
  let now = 0;
  const tab = open({}, "trader0", { performance: { now: () => now } });
  const worth = (ready) => (tab.showStatus({ ready, slot_ms: 1000 }), tab.showQuotes(), tab.$("worth").textContent);
  worth(true);
  tab.takeQuotes({ slot: 5, assets: [{ symbol: "ACME", reference: "100", bands: [] }] });
  assert.match(worth(true), /reference is 100/);
  assert.match(worth(false), /no fresh reference/);
  now = 10_000;
  assert.match(worth(true), /no fresh reference/);
}

function checkBlockThatCannotFill() {
  const tab = open({}, "trader0", { grouped: String });
  const order = (number, state, parent) => ({ ...resting(`o${number}`, number), number, revision: 1, state, parent, why: "" });
  tab.showOrders(order(1, "filled"), order(2, "unfilled"), order(3, "filled", "block"));
  for (let number = 4; number <= 200; number++) tab.showOrders(order(number, "unfilled", "block"));
  assert.deepEqual(tab.$("blotter").cells.map((row) => row[2]), ["buy 200 ACME, a slice", "buy 3 ACME, a slice", "buy 2 ACME", "buy 1 ACME"]);
}

async function checkUnsavedHalt() {
  const tab = open();
  tab.showStatus({ slot_ms: 1000 });
  const pressed = tab.$("halt").onclick();
  tab.calls.pop().resolve({ ok: false, json: async () => ({ error: "not_saved", message: "it has acted" }) });
  await pressed;
  const isSaid = (desk_halt) => (tab.showStatus({ desk_halt }), !tab.$("brake").hidden);
  assert.deepEqual([null, "halted", null].map(isSaid), [true, true, false], "a halt's notice outlasts it");
}

function checkLostTokens() {
  const tab = open();
  const said = (me) => (tab.showFailure({ error: "unauthorized" }, me), tab.$("link").shown[2]);
  assert.match(said({ name: "ann", role: "trade" }), /^The token of ann has been revoked/);
  assert.match(said({ name: "owner", role: "owner" }), /changes at each start/);
}

// Follows a daemon that gives these answers, on a clock that only `pass` moves.
async function following(answer) {
  let [now, timers, socket, hasEnded] = [0, [], null, false];
  const fetch = async (path) => {
    const usual = { me: { role: "owner" }, status: { slot_ms: 1000, sent: 1, symbols: [] }, balances: { lots: {} }, quotes: { assets: [] } };
    const value = answer(path.slice(3), now) ?? usual[path.slice(3)] ?? [];
    return { ok: !value.error, json: async () => value };
  };
  function WebSocket() {
    return (socket = { readyState: 1, close: () => (socket.readyState = 3) });
  }
  WebSocket.OPEN = 1;
  const clock = { performance: { now: () => now }, setTimeout: (resume) => timers.push(resume) };
  const tab = open({}, "trader0", { ...clock, fetch, WebSocket, location: { href: "http://localhost/" } });
  const pass = async (ms) => {
    for (const end = now + ms; now < end; now += 250) {
      timers.splice(0).forEach((resume) => resume());
      await new Promise(setImmediate);
    }
  };
  tab.follow().then(() => (hasEnded = true));
  await pass(250);
  socket.onopen();
  await pass(250);
  return { $: tab.$, pass, reopen: socket.onopen, hasEnded: () => hasEnded, hear: (event) => socket.onmessage({ data: JSON.stringify(event) }) };
}

async function checkDeadStream() {
  for (const [isSending, hasEvents] of [[true, false], [true, true], [false, false]]) {
    const status = (now) => ({ type: "status", slot_ms: 1000, sent: isSending ? Math.floor(now / 1000) : 0, symbols: [] });
    const tab = await following((path, now) => (path === "status" ? status(now) : null));
    for (let second = 1; second < 6; second++) {
      if (hasEvents) tab.hear(status(1000 * second));
      await tab.pass(1000);
    }
    assert.equal(tab.hasEnded(), isSending && !hasEvents, "only a stream that misses events is given up");
  }
}

async function checkOrderThatABackupLacks() {
  const tab = await following(() => null);
  tab.$("answer").textContent = "buy 1 ACME is queued";
  tab.reopen();
  await tab.pass(250);
  assert.equal(tab.$("answer").textContent, "", "an order that the daemon lacks is still said to be queued");
}

// A restored daemon comes to know its working orders, and later its history.
async function checkShortLists() {
  let unknown = ["working", "orders"];
  const isUnknown = (path) => unknown.some((list) => path.startsWith(list)) && !path.includes("partial=true");
  const tab = await following((path) => (isUnknown(path) ? { error: "not_ready" } : null));
  for (const next of [["orders"], [], []]) {
    assert.equal(tab.$("none-working").hidden, unknown.includes("working"), "it says that no order is working");
    const shown = ["working", "orders"].filter((list) => !tab.$(`short-${list}`).hidden);
    assert.deepEqual([shown, /^No orders yet/.test(tab.$("blotter").ifEmpty)], [unknown, !unknown.includes("orders")]);
    unknown = next;
    tab.hear({ type: "status", slot_ms: 1000, sent: 1, symbols: [] });
    await tab.pass(250);
  }
}

function checkReferences() {
  const tab = open();
  const shownAt = (sent) => (tab.showStatus({ sent, slot_ms: 1e6 }), tab.showQuotes(), tab.$("quotes").cells.length);
  shownAt(5);
  tab.takeQuotes({ slot: 5, assets: [{ symbol: "ACME", reference: "1", bands: [] }] });
  assert.deepEqual([15, 16].map(shownAt), [1, 0], "an old reference is shown");
}

(async () => {
  checkNumbers();
  checkBadNews();
  checkReferences();
  checkQuestions();
  checkTicketsReference();
  checkBlockThatCannotFill();
  checkLostTokens();
  await checkUnsavedHalt();
  await checkTicketThatHasMovedOn();
  await checkPlainOrderLikeALostReplacement();
  await checkStops();
  await checkUnsavedStop();
  await checkUnansweredReplacement();
  await checkDeadStream();
  await checkShortLists();
  await checkOrderThatABackupLacks();
  for (const answers of [["taken"], ["not_ready"], ["bad_price"], ["bad_price", "not_ready"], ["silence", "taken"], ["silence", "id_in_use"]]) {
    assert.equal(await keepsIdAfter(...answers), false, `it keeps a stale id after ${answers}`);
  }
  for (const answers of [["silence"], ["stopped"], ["unauthorized"], ["too_many", "not_ready"], ["silence", "not_ready"], ["stopped", "bad_price", "not_ready"]]) {
    assert.equal(await keepsIdAfter(...answers), true, `it could trade twice after ${answers}`);
  }
  for (const [other, keeps] of [["silence", true], ["not_ready", false]]) {
    const send = open();
    const [first, second] = [send(), send()];
    await first.answer("not_ready");
    await second.answer(other);
    assert.equal(send().id === first.id, keeps, `two at once, and ${other}`);
  }
  const send = open();
  assert.equal(await send().answer("id_in_use"), "id_in_use", "it says that an order got through, and none was sent");
  await send().answer("silence");
  assert.match(await send().answer("id_in_use"), /did get through/);
  await checkLoads();
})();

// The trader's page. It loads how things stand each time that its stream opens, and then follows the events.

import { $, el, grouped, lines, pill, rows, showLink } from "./common.js";

const TONES = { filled: "good", proved: "good", placed: "other", unfilled: "warn", unknown: "bad", lost: "bad", void: "bad", mismatch: "bad" };
const SHOWN_ORDERS = 50;
const CURRENT_SLOTS = 10;
const PATIENCE_MS = 4000;
const NO_ANSWER = "The daemon did not answer.";
const LARGEST_NUMBER = 2 ** 32 - 1;

// The daemon's pass, which is worth nothing once that daemon has stopped, comes
// after the "#", which is never sent. It is moved out of the address bar, and kept for this tab alone.
if (location.hash) sessionStorage.token = location.hash.slice(1);
history.replaceState(null, "", location.pathname);
addEventListener("hashchange", () => location.reload());

// By number: the latest orders, and all that are working.
const orders = new Map();
// By id: the line of each working order. It lasts as long as the order works, so that its button keeps a press and the focus.
const working = new Map();
// The ids of those that were still working when they ceased to be among the latest.
const outlasted = new Set();
const form = $("ticket");
// By an order's terms: its id, and how many of its sends have not been turned away. It is kept while any may have got through, so
// sending the same again after a silence cannot trade twice. Otherwise it is dropped, as its date may be too old for good.
// A daemon's restart means a new load, perhaps in a new tab. So the id is also in `localStorage`, under `owner` and the terms.
const unanswered = new Map();
let owner = null;
let settled = null;
let slotMs = 1000;
// The id of the order that this page sent last.
let lastSent = null;
// The last indications, and the moment at which they are too old to show.
let quotes = null;

const isWorking = (order) => ["queued", "placed", "unknown"].includes(order.state);
const withId = (id) => [...orders.values()].find((order) => order.id === id);
const named = (order) => `${order.side} ${grouped(order.size)} ${order.symbol}`;
const pause = (ms) => new Promise((resume) => setTimeout(resume, ms));

function newId() {
  const date = settled === null ? "" : `after:${settled}:`;
  return `${date}web-${Array.from(crypto.getRandomValues(new Uint32Array(2)), (part) => part.toString(36)).join("")}`;
}

async function exchange(path, body) {
  const headers = { authorization: `Bearer ${sessionStorage.token ?? ""}` };
  const signal = AbortSignal.timeout(PATIENCE_MS);
  const answer = await fetch(`v1/${path}`, { headers, signal, ...(body && { method: "POST", body: JSON.stringify(body) }) });
  const value = await answer.json();
  if (!answer.ok) throw value;
  return { value, status: answer.status };
}

const call = async (path, body) => (await exchange(path, body)).value;

function say(id, text) {
  Object.assign($(id), { textContent: text ?? "", hidden: !text });
}

// Takes over the id that another load has stored, if any. Its send may have got through, whatever becomes of this load's.
function recall(terms) {
  const id = localStorage[owner + terms];
  if (id && !unanswered.has(terms)) unanswered.set(terms, { id, sends: 1, isOverdue: true });
}

function forget(terms, own) {
  if (unanswered.get(terms) === own) unanswered.delete(terms);
  if (localStorage[owner + terms] === own.id) delete localStorage[owner + terms];
}

function showUnanswered() {
  const line = ([terms, own]) => {
    const onclick = () => {
      forget(terms, own);
      say("refusal");
      showUnanswered();
    };
    const order = withId(own.id);
    const news = order ? `did get through, and is ${order.state}` : "has had no answer, and may have got through";
    const text = `“${terms}” ${news}. Sending the same repeats that order. To place another like it, first `;
    return el("p", "note", text, Object.assign(el("button", "", "forget it"), { type: "button", onclick }));
  };
  $("unanswered").replaceChildren(...Array.from(unanswered, line));
}

function showStatus(status) {
  settled = status.settled;
  slotMs = status.slot_ms;
  if (status.sent > quotes?.slot + CURRENT_SLOTS) quotes.lapses = 0;
  if (owner === null) {
    owner = JSON.stringify([status.venue, status.account]);
    for (const key of Object.keys(localStorage)) if (key.startsWith(owner)) recall(key.slice(owner.length));
    showUnanswered();
  }
  $("subtitle").textContent = `${status.account} · ${status.venue}`;
  if (status.ready) showLink("good", `slot ${grouped(status.sent)} · ${status.relays} relays`);
  else showLink("warn", "not in touch with the venue");
  say("notice", status.halted ?? status.alarm ?? status.trouble);
  $("send").disabled = !status.ready;
  if (!form.symbol.length) form.symbol.append(...status.symbols.map((symbol) => el("option", "", symbol)));
  call("traffic").then(showTraffic, () => {});
}

function showTraffic(slots) {
  const points = slots.map(({ slot, bytes_out }) => [slot, bytes_out]);
  lines("traffic", 64, points.at(-1)?.[0] ?? 0, [{ tone: "good", points }], new Set([...orders.values()].map((it) => it.try_slot)));
}

function showBalances({ cash, lots }) {
  const cells = ([name, amount]) => [name, amount == null ? el("span", "faint", "not stated yet") : grouped(amount)];
  rows("balances", [["cash", cash], ...Object.entries(lots)].map(cells), "");
}

function takeQuotes(latest) {
  quotes = { ...latest, lapses: performance.now() + CURRENT_SLOTS * slotMs };
  showQuotes();
}

function showQuotes() {
  const assets = performance.now() < quotes?.lapses ? quotes.assets : [];
  assets[0]?.bands.forEach((band, at) => ($("quotes").tHead.rows[0].cells[2 + at].textContent = `up to ${grouped(band.up_to)}`));
  const side = (price, bps) => (price ? `${price} (${bps.toFixed(1)} bp)` : "–");
  const prices = (it) => (it.bid || it.ask ? `${side(it.bid, it.bid_spread_bps)} / ${side(it.ask, it.ask_spread_bps)}` : "–");
  const cells = (it) => [el("b", "", it.symbol), it.reference ?? el("span", "faint", "stale"), ...it.bands.map(prices)];
  rows("quotes", assets.map(cells), `No references have come in the last ${CURRENT_SLOTS} slots.`);
}

function outcome(order) {
  if (order.state === "filled") return `at ${order.price}${order.stopped ? ": the stop came too late" : ""}`;
  // Records of format 1 have only the reason.
  if (order.state === "unfilled") return order.why ?? order.reason.replace("_", " ");
  if (order.state === "void") return "its fill was undone when the venue was halted";
  if (order.state === "unknown" || order.state === "lost") return `${order.stopped ? "stopped, but " : ""}it may have filled: do not replace it`;
  if (order.stopped) return "stopped, but its last try may still fill";
  if (order.tries > 1) return `try ${order.tries}, as ${order.why}`;
  return order.why ?? (order.receipts ? `${order.receipts} receipts` : "");
}

// It goes on until the daemon has answered, or the order has ended.
async function stop(id, line) {
  const tell = (text) => Object.assign(line.trouble, { textContent: text ?? "", hidden: !text });
  if (line.isStopping) return;
  line.isStopping = true;
  while (working.get(id) === line) {
    const answer = await call(`orders/${id}/stop`, {}).catch((problem) => problem);
    if (answer.state) showOrders(answer);
    if (answer.state || answer.error) {
      tell(answer.error ? `It was not stopped: ${answer.message}` : answer.stopped ? null : "It is from before the daemon started, and is not being sent.");
      break;
    }
    tell("The daemon has not answered the stop, which is being sent again.");
    await pause(500);
  }
  line.isStopping = false;
}

function addWorking(order) {
  const [button, news, trouble] = [el("button", "", "stop trying"), el("p", "note"), Object.assign(el("p", "bad"), { hidden: true })];
  const line = { news, trouble, row: el("li", "", el("b", "", `${named(order)}, limit ${order.limit}`), button, news, trouble) };
  button.onclick = () => stop(order.id, line);
  // The line may move while it is pressed.
  button.onpointerdown = ({ pointerId }) => button.setPointerCapture(pointerId);
  $("working").append(line.row);
  working.set(order.id, line);
}

function showWorking(all) {
  for (const [id, line] of working) {
    if (all.some((order) => order.id === id)) continue;
    line.row.remove();
    working.delete(id);
  }
  for (const order of all) {
    if (!working.has(order.id)) addWorking(order);
    working.get(order.id).news.textContent = [`${order.state} for slot ${grouped(order.slot)}`, outcome(order)].filter(Boolean).join(": ");
  }
  $("none-working").hidden = all.length > 0;
}

function showOrders(...changed) {
  for (const order of changed) {
    if (order.revision > (orders.get(order.number)?.revision ?? 0)) orders.set(order.number, order);
  }
  const latest = [...orders.values()].sort((a, b) => b.number - a.number);
  // An old order that has just ended stays, so that its ending can be read.
  for (const [at, order] of latest.entries()) {
    if (at >= SHOWN_ORDERS && isWorking(order)) outlasted.add(order.id);
    else if (at >= SHOWN_ORDERS && !outlasted.has(order.id)) orders.delete(order.number);
  }
  const shown = latest.filter((order) => orders.has(order.number));
  const cells = (it) => [
    el("span", "faint", new Date(it.taken_ms).toLocaleTimeString("en-GB")), grouped(it.slot), named(it),
    it.limit, pill(TONES[it.state] ?? "faint", it.state), outcome(it), it.proof ? pill(TONES[it.proof] ?? "faint", it.proof) : "",
  ];
  rows("blotter", shown.map(cells), "No orders yet. Cover goes out in every slot all the same.");
  showWorking(shown.filter(isWorking).reverse());
  const last = withId(lastSent);
  if (last) say("answer", [`${named(last)} is ${last.state}`, isWorking(last) ? "" : outcome(last)].filter(Boolean).join(last.state === "filled" ? " " : ": "));
  if (changed.some((order) => [...unanswered.values()].some((own) => own.id === order.id && own.isOverdue))) {
    if ($("refusal").textContent.startsWith(NO_ANSWER)) say("refusal");
    showUnanswered();
  }
}

// Digits alone. A browser's own reading of a number drops a comma, and takes an exponent.
function whole(name, text) {
  if (!/^[0-9]+$/.test(text.trim())) throw `${name} must be a whole number, in digits alone, and “${text}” is not. Nothing was sent.`;
  if (Number(text) > LARGEST_NUMBER) throw `${name}: ${text} is too large. Nothing was sent.`;
  return Number(text);
}

form.addEventListener("submit", async (event) => {
  event.preventDefault();
  const { side, symbol, limit, ...typed } = Object.fromEntries(new FormData(form));
  let size, retry_slots;
  lastSent = null;
  say("answer");
  try {
    [size, retry_slots] = [whole("Lots", typed.size), whole("The slots to try again for", typed.retry_slots || "0")];
  } catch (advice) {
    return say("refusal", advice);
  }
  // An order that is typed anew is the same, however its numbers are written and however long it may try.
  const terms = `${side} ${size} ${symbol}, limit ${Number(limit)}`;
  recall(terms);
  const own = unanswered.get(terms) ?? { id: newId(), sends: 0 };
  try {
    localStorage[owner + terms] ??= own.id;
  } catch {
    return say("refusal", "The browser would not store the order's id, so nothing was sent. Let this page store data.");
  }
  unanswered.set(terms, own);
  own.sends++;
  lastSent = own.id;
  say("refusal");
  say("answer", "Sending…");
  try {
    const { value, status } = await exchange("orders", { id: own.id, side, size, symbol, limit: limit.trim(), retry_slots });
    showOrders(value);
    forget(terms, own);
    // The form cannot be sent without a size, so a double click places no second order.
    form.size.value = "";
    if (status === 201) {
      say("refusal");
    } else {
      const taken = new Date(value.taken_ms).toLocaleString("en-GB");
      say("refusal", `That order did get through, on ${taken}, and is ${value.state}. Nothing new was sent. For a second order, enter it again.`);
    }
  } catch (problem) {
    if (!withId(lastSent)) say("answer");
    // A browser sends again by itself if a connection ends unanswered, and the door refuses without looking at the id.
    const isInDoubt = [undefined, "stopped", "unauthorized", "too_many"].includes(problem.error);
    if (!isInDoubt && --own.sends === 0) forget(terms, own);
    if (problem.error === "id_in_use" && own.sends > 0) {
      forget(terms, own);
      form.size.value = "";
      say("refusal", "That order did get through: see the blotter. Nothing new was sent. For a second order, enter it again.");
    } else {
      own.isOverdue = true;
      say("refusal", problem.error ? problem.message : `${NO_ANSWER} It is safe to send the same order again from this browser, at ${location.host}.`);
    }
  }
  showUnanswered();
});

// Returns once the stream has closed, and fails once the daemon does not answer.
async function follow() {
  showStatus(await call("status"));
  const socket = new WebSocket(new URL("v1/stream", location.href.replace(/^http/, "ws")), ["bearer", sessionStorage.token]);
  const show = { status: showStatus, order: showOrders, balances: showBalances, quotes: takeQuotes };
  let heard = performance.now();
  socket.onmessage = ({ data }) => {
    const event = JSON.parse(data);
    heard = performance.now();
    show[event.type]?.(event);
  };
  socket.onopen = () => {
    // A daemon that was given a backup counts its orders and their revisions anew.
    orders.clear();
    call("quotes").then(takeQuotes, () => {});
    const lists = Promise.all([call(`orders?count=${SHOWN_ORDERS}`), call("working")]).then((both) => showOrders(...both.flat()));
    Promise.all([call("balances").then(showBalances), lists]).catch(() => socket.close());
  };
  try {
    while (socket.readyState <= WebSocket.OPEN) {
      await pause(250);
      if (performance.now() < heard + 2 * slotMs) continue;
      showStatus(await call("status"));
      heard = performance.now();
    }
  } finally {
    socket.close();
  }
}

setInterval(showQuotes, 500);
for (;;) {
  const problem = await follow().catch((problem) => problem);
  $("send").disabled = true;
  if (problem?.error === "unauthorized") {
    showLink("bad", "no token");
    say("notice", "This page needs the daemon's token, which changes at each start. Run “quillmark page”, and open the address that it prints.");
    break;
  }
  showLink("bad", problem?.error === "too_many" ? "the daemon has too many calls" : "the daemon does not answer");
  if (problem?.error) say("notice", problem.message);
  // No bound on calls applies to this one, nor to a stop.
  await call("working").then((all) => {
    for (const order of orders.values()) if (isWorking(order)) orders.delete(order.number);
    showOrders(...all);
  }, () => {});
  await pause(1000);
}

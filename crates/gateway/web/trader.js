// The trader's page. It loads how things stand each time that its stream opens, and then follows the events.

import { $, el, grouped, lines, pill, rows, showLink } from "./common.js";

const REASONS = {
  no_quote: "no live quote within the limit",
  unfunded: "the balance does not cover it",
  invalid: "the venue could not read it",
  busy: "the slot had no lane left",
  missed: "it was not in the sealed slot",
  expired: "it expired, as too few of its receipts reached the ledger in time",
  refused: "the ledger refused the slot",
};
const TONES = { filled: "good", proved: "good", placed: "other", unfilled: "warn", unknown: "bad", lost: "bad", void: "bad", mismatch: "bad" };
const SHOWN_ORDERS = 50;

// The daemon's pass, which is worth nothing once that daemon has stopped, comes
// after the "#", which is never sent. It is moved out of the address bar, and kept for this tab alone.
if (location.hash) sessionStorage.token = location.hash.slice(1);
history.replaceState(null, "", location.pathname);
addEventListener("hashchange", () => location.reload());

const orders = new Map();
const form = $("ticket");
// By an order's terms: its id, and how many of its sends have not been turned away. It is kept while any may have got through, so
// sending the same again after a silence cannot trade twice. Otherwise it is dropped, as its date may be too old for good.
// A daemon's restart means a new load, perhaps in a new tab. So the id is also in `localStorage`, under `owner` and the terms.
const unanswered = new Map();
let owner = null;
let settled = null;

function newId() {
  const date = settled === null ? "" : `after:${settled}:`;
  return `${date}web-${Array.from(crypto.getRandomValues(new Uint32Array(2)), (part) => part.toString(36)).join("")}`;
}

async function exchange(path, body) {
  const headers = { authorization: `Bearer ${sessionStorage.token ?? ""}` };
  const answer = await fetch(`v1/${path}`, { headers, ...(body && { method: "POST", body: JSON.stringify(body) }) });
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
  if (id && !unanswered.has(terms)) unanswered.set(terms, { id, sends: 1 });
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
    const text = `“${terms}” has had no answer, and may have got through. Sending the same repeats that order. To place another like it, first `;
    return el("p", "note", text, Object.assign(el("button", "", "forget it"), { type: "button", onclick }));
  };
  $("unanswered").replaceChildren(...Array.from(unanswered, line));
}

function showStatus(status) {
  settled = status.settled;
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

function showQuotes({ assets }) {
  assets[0].bands.forEach((band, at) => ($("quotes").tHead.rows[0].cells[2 + at].textContent = `up to ${grouped(band.up_to)}`));
  const side = (price, bps) => (price ? `${price} (${bps.toFixed(1)} bp)` : "–");
  const prices = (it) => (it.bid || it.ask ? `${side(it.bid, it.bid_spread_bps)} / ${side(it.ask, it.ask_spread_bps)}` : "–");
  rows("quotes", assets.map((it) => [el("b", "", it.symbol), it.reference ?? el("span", "faint", "stale"), ...it.bands.map(prices)]), "");
}

function outcome(order) {
  if (order.state === "filled") return `at ${order.price}`;
  if (order.state === "unfilled") return REASONS[order.reason];
  if (order.state === "void") return "its fill was undone when the venue was halted";
  if (order.state === "unknown" || order.state === "lost") return "it may have filled: do not replace it";
  if (!order.retry_slots || order.slot >= order.last_slot) return order.receipts ? `${order.receipts} receipts` : "";
  const stop = el("button", "", "stop trying");
  stop.dataset.stop = order.id;
  return el("span", "", `try ${order.tries} `, stop);
}

function showOrders(...changed) {
  for (const order of changed) {
    if (order.revision > (orders.get(order.number)?.revision ?? 0)) orders.set(order.number, order);
  }
  const latest = [...orders.values()].sort((a, b) => b.number - a.number);
  latest.splice(SHOWN_ORDERS).forEach((order) => orders.delete(order.number));
  const cells = (it) => [
    el("span", "faint", new Date(it.taken_ms).toLocaleTimeString("en-GB")), grouped(it.slot), `${it.side} ${grouped(it.size)} ${it.symbol}`,
    it.limit, pill(TONES[it.state] ?? "faint", it.state), outcome(it), it.proof ? pill(TONES[it.proof] ?? "faint", it.proof) : "",
  ];
  rows("blotter", latest.map(cells), "No orders yet. Cover goes out in every slot all the same.");
}

form.addEventListener("submit", async (event) => {
  event.preventDefault();
  const { side, size, symbol, limit, retry_slots } = Object.fromEntries(new FormData(form));
  // An order that is typed anew is the same, however its numbers are written and however long it may try.
  const terms = `${side} ${Number(size)} ${symbol}, limit ${Number(limit)}`;
  recall(terms);
  const own = unanswered.get(terms) ?? { id: newId(), sends: 0 };
  try {
    localStorage[owner + terms] ??= own.id;
  } catch {
    return say("refusal", "The browser would not store the order's id, so nothing was sent. Let this page store data.");
  }
  unanswered.set(terms, own);
  own.sends++;
  try {
    const { value, status } = await exchange("orders", { id: own.id, side, size: Number(size), symbol, limit: limit.trim(), retry_slots: Number(retry_slots) });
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
    // A browser sends again by itself if a connection ends unanswered, and the door refuses without looking at the id.
    const isInDoubt = [undefined, "stopped", "unauthorized", "too_many"].includes(problem.error);
    if (!isInDoubt && --own.sends === 0) forget(terms, own);
    if (problem.error === "id_in_use" && own.sends > 0) {
      forget(terms, own);
      form.size.value = "";
      say("refusal", "That order did get through: see the blotter. Nothing new was sent. For a second order, enter it again.");
    } else {
      say("refusal", problem.error ? problem.message : `The daemon did not answer. It is safe to send the same order again from this browser, at ${location.host}.`);
    }
  }
  showUnanswered();
});

$("blotter").addEventListener("click", ({ target }) => {
  if (target.dataset.stop) call(`orders/${target.dataset.stop}/stop`, {}).then(showOrders, (problem) => say("notice", problem.message));
});

async function follow() {
  showStatus(await call("status"));
  const socket = new WebSocket(new URL("v1/stream", location.href.replace(/^http/, "ws")), ["bearer", sessionStorage.token]);
  const show = { status: showStatus, order: showOrders, balances: showBalances, quotes: showQuotes };
  socket.onmessage = ({ data }) => {
    const event = JSON.parse(data);
    show[event.type]?.(event);
  };
  socket.onopen = () => {
    // A daemon that was given a backup counts its orders and their revisions anew.
    orders.clear();
    call("quotes").then(showQuotes, () => {});
    const loads = [call("balances").then(showBalances), call(`orders?count=${SHOWN_ORDERS}`).then((all) => showOrders(...all))];
    Promise.all(loads).catch(() => socket.close());
  };
  await new Promise((closed) => (socket.onclose = closed));
}

for (;;) {
  const problem = await follow().catch((problem) => problem);
  $("send").disabled = true;
  if (problem?.error === "unauthorized") {
    showLink("bad", "no token");
    say("notice", "This page needs the daemon's token, which changes at each start. Run “quillmark page”, and open the address that it prints.");
    break;
  }
  showLink("bad", "the daemon does not answer");
  await new Promise((resume) => setTimeout(resume, 1000));
}

// The trader's page. It loads how things stand each time that its stream opens, and then follows the events.

import { $, el, grouped, guardAim, holdFocus, lines, pill, removeLine, rows, showLink } from "./common.js";
import { NO_ANSWER, call, doubt, exchange, isRefusal, list, pause, say, showFailure, showNotices, showTouch } from "./daemon.js";

const TONES = { filled: "good", proved: "good", placed: "other", unfilled: "warn", unknown: "bad", lost: "bad", void: "bad", mismatch: "bad" };
const SHOWN_ORDERS = 50;
// A new load shows the parents of so many of the latest slices, though they have ended.
const SHOWN_PARENTS = 5;
const CURRENT_SLOTS = 10;
// The page asks before it sends a limit that is further than this from the reference.
const FAR_PERCENT = 3;
// And before it sends an order that takes more than this of the cash, or of the asset's lots.
const LARGE_PERCENT = 10;
// The most orders that one call lists.
const LONGEST_LIST = 1000;
// An order's line stays this long after its end, so that the buttons under it do not move at once.
const LINGER_MS = 3000;
const LARGEST_NUMBER = 2 ** 32 - 1;

// By number: the latest orders, and all that are working.
const orders = new Map();
// By id: the line of each working order. It lasts as long as the order works, so that its button keeps a press and the focus.
const working = new Map();
// The ids of those that were still working when they ceased to be among the latest.
const outlasted = new Set();
// By id: the line of each block or list that has worked while the page was open, and its revision.
const parents = new Map();
const form = $("ticket");
// By an order's terms: its id, the id of any order that it replaces, and how many of its sends have not been turned away. It is kept while any may have got through, so
// sending the same again after a silence cannot trade twice. Otherwise it is dropped, as its date may be too old for good.
// A daemon's restart means a new load, perhaps in a new tab. So the ids are also in `localStorage`, under `owner` and the terms.
const unanswered = new Map();
let owner = null;
let settled = null;
let slotMs = 1000;
// By symbol: the step between sizes, where that is not one.
let lotSizes = {};
// The id of the order that this page sent last.
let lastSent = null;
// The last indications, and the moment at which they are too old to show.
let quotes = null;
// By symbol: the last reference that came, however old.
const lastReferences = new Map();
// By "cash" or symbol: the last balance that was known.
const lastBalances = new Map();
let isInTouch = false;
// Whether the desk has been halted since the button was last pressed. Whatever was said of that halt goes when it ends.
let hasSeenHalt = false;
// The token's name and role, once they are known.
let me = {};
// The order that the ticket is to replace.
let replacing = null;
let takesOrders = false;
// Whether the daemon knows only a part of each list.
const isShort = { working: false, orders: false };

const isWorking = (order) => ["queued", "placed", "unknown"].includes(order.state);
const withId = (id) => [...orders.values()].find((order) => order.id === id);
const named = (order) => `${order.side} ${grouped(order.size)} ${order.symbol}`;
const isDecimal = (text) => /^(\d+\.?\d*|\.\d+)$/.test(text);

function newId() {
  const date = settled === null ? "" : `after:${settled}:`;
  return `${date}web-${Array.from(crypto.getRandomValues(new Uint32Array(2)), (part) => part.toString(36)).join("")}`;
}

const stored = (terms) => localStorage[owner + terms]?.split(" ") ?? [];

// Takes over the id that another load has stored, if any. Its send may have got through, whatever becomes of this load's.
function recall(terms) {
  const [id, replaces] = stored(terms);
  if (id && !unanswered.has(terms)) unanswered.set(terms, { id, replaces, sends: 1, isOverdue: true });
}

function forget(terms, own) {
  if (unanswered.get(terms) === own) unanswered.delete(terms);
  if (stored(terms)[0] === own.id) delete localStorage[owner + terms];
}

function showUnanswered() {
  const line = ([terms, own]) => {
    const onclick = () => {
      forget(terms, own);
      say("refusal");
      showUnanswered();
      showSend();
    };
    const order = withId(own.id);
    const news = order ? `did get through, and is ${order.state}` : "has had no answer, and may have got through";
    const text = `“${terms}”${own.replaces ? ", a replacement," : ""} ${news}. Sending the same repeats that order. To place another like it, first `;
    return el("p", "note", text, Object.assign(el("button", "", "forget it"), { type: "button", onclick }));
  };
  $("unanswered").replaceChildren(...Array.from(unanswered, line));
}

function showStatus(status) {
  settled = status.settled;
  slotMs = status.slot_ms;
  lotSizes = status.lot_sizes ?? {};
  if (status.sent > quotes?.slot + CURRENT_SLOTS) quotes.lapses = 0;
  if (owner === null) {
    owner = JSON.stringify([status.venue, status.account]);
    for (const key of Object.keys(localStorage)) if (key.startsWith(owner)) recall(key.slice(owner.length));
    showUnanswered();
  }
  $("subtitle").textContent = [status.account, status.venue, me.role !== "owner" && me.name].filter(Boolean).join(" · ");
  $("halt").hidden = me.role === "read" || !!status.desk_halt;
  $("unhalt").hidden = me.role !== "owner" || !status.desk_halt;
  hasSeenHalt ||= !!status.desk_halt;
  if (!status.desk_halt && (hasSeenHalt || $("brake").textContent?.startsWith("The halt was taken"))) say("brake");
  if (status.desk_halt) showLink("bad", "halted");
  else showTouch(status);
  showNotices(status);
  isInTouch = status.ready;
  takesOrders = status.ready && !status.desk_halt;
  showSend();
  if (form.symbol.length < status.symbols?.length) form.symbol.append(...status.symbols.slice(form.symbol.length).map((symbol) => el("option", "", symbol)));
  if (me.role === "halt") return;
  call("traffic").then(showTraffic, () => {});
  const cells = (it) => [it.name, grouped(it.bound), grouped(it.used ?? "")];
  call("limits").then((all) => rows("limits", all.map(cells), "There are none."), () => {});
}

function showTraffic(slots) {
  const points = slots.map(({ slot, bytes_out }) => [slot, bytes_out]);
  lines("traffic", 64, points.at(-1)?.[0] ?? 0, [{ tone: "good", points }], new Set([...orders.values()].map((it) => it.try_slot)));
}

function showBalances({ cash, lots }) {
  const cells = ([name, amount]) => [name, amount == null ? el("span", "faint", "not known yet") : grouped(amount)];
  const all = [["cash", cash], ...Object.entries(lots)];
  for (const [name, amount] of all) if (amount != null) lastBalances.set(name, amount);
  rows("balances", all.map(cells), "");
}

function takeQuotes(latest) {
  quotes = { ...latest, lapses: performance.now() + CURRENT_SLOTS * slotMs };
  for (const { symbol, reference } of latest.assets) if (reference) lastReferences.set(symbol, reference);
  showQuotes();
}

const freshReference = (symbol) => isInTouch && performance.now() < quotes?.lapses && quotes.assets.find((it) => it.symbol === symbol)?.reference;

// Some phones' number pads have a comma and no point. Before three digits it may mean thousands, unless it follows a zero, and is refused.
const withPoint = (text = "") => text.trim().replace(/^(\d+),(\d{1,2}|\d{4,})$/, "$1.$2").replace(/^0,(?=\d+$)/, "0.");

function readTicket() {
  const typed = Object.fromEntries(new FormData(form));
  const sizes = Object.hasOwn(lotSizes, typed.symbol) ? ["size", "slice", "min_slice"] : [];
  for (const name of ["limit", ...sizes]) typed[name] = withPoint(typed[name]);
  return typed;
}

function showWorth() {
  const { symbol, size, limit } = readTicket();
  const reference = freshReference(symbol);
  const worth = size * limit > 0 && size * limit < 1e21 ? ` At its limit it comes to about ${grouped(Math.round(size * limit))}.` : "";
  const text = (reference ? `The reference is ${reference}.` : "There is no fresh reference.") + worth;
  if ($("worth").textContent !== text) $("worth").textContent = text;
}

function doubtLimit({ symbol, limit }) {
  const [isFresh, reference] = [freshReference(symbol), lastReferences.get(symbol)];
  if (!reference) return `There is no reference to check the limit ${limit} against.`;
  const percent = (100 * (limit - reference)) / reference;
  if (isFresh && Math.abs(percent) <= FAR_PERCENT) return null;
  const distance = `${Math.abs(percent).toFixed(1)}% ${percent > 0 ? "above" : "below"}`;
  return `The limit ${limit} is ${distance} the ${isFresh ? "reference" : "last reference, which is stale"}, ${reference}.`;
}

function doubtSize({ side, size, symbol, limit }) {
  if (replacing?.side === side && +size <= +replacing.size) return null;
  const [holding, taken] = side === "buy" ? ["cash", size * limit] : [symbol, size];
  const held = lastBalances.get(holding);
  if (held === undefined) return `Your ${holding} is not known yet, so the size cannot be checked against it.`;
  const percent = (100 * taken) / held;
  if (percent <= LARGE_PERCENT) return null;
  return `It takes ${percent <= 100 ? `${Math.round(percent)}% of` : "more than"} your ${holding}, which is ${grouped(held)}.`;
}

// Asks the person, if the limit or the size looks like a slip, or there is nothing to tell by.
function isMeant(order) {
  const doubts = [doubtLimit(order), doubtSize(order)].filter(Boolean);
  return !doubts.length || confirm(`${doubts.join(" ")} Do you mean to ${named(order)}, limit ${order.limit}?`);
}

// The ticket never turns into a new order's by itself, as the person may be about to send it.
function showSend() {
  const old = replacing && (withId(replacing.id) ?? replacing);
  const hasEnded = !!old && !isWorking(old);
  const ending = old?.state === "filled" ? "has filled" : "has ended";
  const textContent = !old ? "Send" : hasEnded ? `${named(old)} ${ending}, and cannot be replaced` : `Replace ${named(old)}, limit ${old.limit}`;
  if ($("send").textContent !== textContent) $("send").textContent = textContent;
  $("send").disabled = !takesOrders || hasEnded;
  // An order whose replacement has been sent cannot be left as it is.
  const sent = old && [...unanswered.values()].find((own) => own.replaces === old.id);
  const way = sent || hasEnded || old?.replaced_by ? "Start a new order" : "Leave that order as it is";
  if ($("keep").textContent !== way) $("keep").textContent = way;
  $("keep").hidden = !old || sent?.awaited > 0;
}

function clearSlices() {
  form.slice.value = form.min_slice.value = form.minutes.value = "";
}

// Gives a function that readies the ticket for a new order, unless the person has since begun another on it.
// The form cannot be sent without a size, so a double click places no second order.
function clearer() {
  const draft = () => JSON.stringify([replacing?.id, readTicket()]);
  const sent = draft();
  return () => {
    if (draft() !== sent) return;
    edit(null);
    form.size.value = "";
    clearSlices();
  };
}

// Says what a press achieved, beside its button.
function report(id, text) {
  say(id, text);
  $(id).scrollIntoView({ block: "nearest" });
}

function edit(order) {
  replacing = order;
  showSend();
  if (!order) return;
  for (const field of ["side", "size", "symbol", "limit", "retry_slots"]) form[field].value = order[field];
  clearSlices();
  form.limit.focus();
  showWorth();
}

// Sends a halt or a cancel of all orders, and says what it achieved.
async function brake(path, what, place) {
  report(place, `${what} is on its way…`);
  try {
    const results = (await exchange(path, {}, 3 * slotMs)).value.map((it) => it.result);
    const counts = [["cancelled", "cancelled"], ["too_late", "too late"], ["pending", "may still fill"]]
      .map(([result, words]) => [results.filter((it) => it === result).length, words]).filter(([count]) => count);
    say(place, [`${what} was taken`, counts.map((it) => it.join(" ")).join(", ")].filter(Boolean).join(": ") + ".");
  } catch (problem) {
    say(place, problem.error ? problem.message : `${NO_ANSWER} ${what} may not have got through: press again.`);
  }
}

$("halt").onclick = () => {
  hasSeenHalt = false;
  return brake("halt", "The halt", "brake");
};
$("cancel-all").onclick = () => brake("cancel", "The cancel", "cancelled");
$("unhalt").onclick = () => {
  if (!confirm("Take orders again, from every user and program?")) return;
  call("unhalt", {}).then(() => say("brake"), (problem) => say("brake", problem.error ? problem.message : NO_ANSWER));
};
$("keep").onclick = () => {
  edit(null);
  form.size.value = "";
};
form.oninput = ({ target }) => {
  if (["side", "symbol"].includes(target.name)) form.limit.value = "";
  showWorth();
};

function showQuotes() {
  const assets = performance.now() < quotes?.lapses ? quotes.assets : [];
  const top = (band) => `up to ${grouped(band.up_to)}`;
  assets[0]?.bands.forEach((band, at) => ($("quotes").tHead.rows[0].cells[2 + at].textContent = top(band)));
  const side = (price, bps, source) => (price ? `${price} (${bps.toFixed(1)} bp${source === "fills" ? "*" : ""})` : "–");
  const prices = (it) => (it.bid || it.ask ? `${side(it.bid, it.bid_spread_bps, it.bid_source)} / ${side(it.ask, it.ask_spread_bps, it.ask_source)}` : "–");
  const cell = (band, at) => (band.up_to === assets[0].bands[at].up_to ? prices(band) : `${top(band)}: ${prices(band)}`);
  const cells = (it) => [el("b", "", it.symbol), it.reference ?? el("span", "faint", "stale"), ...it.bands.map(cell)];
  rows("quotes", assets.map(cells), `No references have come in the last ${CURRENT_SLOTS} slots.`);
  showWorth();
}

function outcome(order) {
  if (order.state === "filled") return `at ${order.price}${order.stopped ? ": the cancel came too late" : ""}`;
  // Records of format 1 have only the reason.
  if (order.state === "unfilled") return order.why ?? order.reason.replace("_", " ");
  if (order.state === "void") return "any fill that it had was undone when the venue was halted";
  if (order.state === "unknown" || order.state === "lost") return `${order.stopped ? "stopped, but " : ""}it may have filled: do not replace it`;
  if (order.stopped) return "stopped, but its last try may still fill";
  if (order.state === "queued" && order.due_ms) return `held until ${new Date(order.due_ms).toLocaleTimeString()}`;
  if (order.tries > 1) return `try ${order.tries}, as ${order.why}`;
  return order.why ?? (order.receipts ? `${order.receipts} receipts` : "");
}

function story(order) {
  const old = order.replaces && order.state === "unfilled" && withId(order.replaces);
  if (old && old.state !== "unfilled") return `${story(old)}. Its replacement, ${named(order)}, was not sent`;
  return [`${named(order)} is ${order.state}`, isWorking(order) ? "" : outcome(order)].filter(Boolean).join(order.state === "filled" ? " " : ": ");
}

// Stops an order or a parent, until the daemon has saved that or refused, or it works no more. `show` takes the answer, and gives any remark.
async function insist(path, line, isStillWorking, show) {
  const tell = (text) => Object.assign(line.trouble, { textContent: text ?? "", hidden: !text });
  if (line.isStopping) return;
  line.isStopping = true;
  let remark = null;
  while (isStillWorking()) {
    const answer = await call(path, {}).catch((problem) => problem);
    if (answer.state || isRefusal(answer)) {
      remark = answer.state ? show(answer) : `It was not stopped: ${answer.message}`;
      break;
    }
    tell(answer.error ? `${doubt(answer)} The stop is being sent again.` : "The daemon has not answered the stop, which is being sent again.");
    await pause(500);
  }
  tell(remark);
  line.isStopping = false;
}

function stop(id, line) {
  return insist(`orders/${id}/stop`, line, () => working.get(id) === line, (order) => {
    showOrders(order);
    return order.stopped ? null : "It is from before the daemon started, and is not being sent.";
  });
}

function addWorking(order) {
  const [button, news, trouble] = [el("button", "", "cancel"), el("p", "note"), Object.assign(el("p", "bad"), { hidden: true })];
  const change = Object.assign(el("button", "", "replace"), { onclick: () => edit(order) });
  button.hidden = change.hidden = me.role === "read" || !!order.parent;
  const line = { number: order.number, news, trouble, buttons: [button, change], row: el("li", "", el("b", "", `${named(order)}, limit ${order.limit}`), button, change, news, trouble) };
  button.onclick = () => stop(order.id, line);
  // The line may move while it is pressed.
  button.onpointerdown = ({ pointerId }) => button.setPointerCapture(pointerId);
  const newer = [...working.values()].filter((other) => other.number > order.number).sort((one, other) => one.number - other.number);
  if (newer.length) newer[0].row.before(line.row);
  else $("working").append(line.row);
  working.set(order.id, line);
}

function showWorking(all) {
  for (const [id, line] of working) {
    if (all.some((order) => order.id === id)) continue;
    const order = withId(id);
    line.news.textContent = order ? story(order) : "It is working no more.";
    holdFocus(line.row);
    for (const button of line.buttons) button.disabled = true;
    setTimeout(() => removeLine(line.row), LINGER_MS);
    working.delete(id);
  }
  for (const order of all) {
    if (!working.has(order.id)) addWorking(order);
    working.get(order.id).news.textContent = [`${order.state} for slot ${grouped(order.slot)}`, outcome(order)].filter(Boolean).join(": ");
  }
  showCancelAll();
}

function showCancelAll() {
  const isAnyWorking = working.size > 0 || [...parents.values()].some((line) => line.mayFill);
  $("none-working").hidden = isAnyWorking || isShort.working;
  $("cancel-all").hidden = !isAnyWorking || me.role === "read";
}

function showParent(parent) {
  if (!parents.has(parent.id)) {
    const [button, news, trouble] = [el("button", "", "cancel"), el("p", "note"), Object.assign(el("p", "bad"), { hidden: true })];
    const terms = ({ terms }) => named(terms) + (terms.limit ? `, limit ${terms.limit}` : "");
    const row = el("li", "", el("b", "", parent.legs.map(terms).join("; ")), button, news, trouble);
    const line = { row, button, news, trouble, revision: 0 };
    // A new stream makes the lines anew, and the cancel must outlast that.
    button.onclick = () => insist(`parents/${parent.id}/cancel`, line, () => parents.get(parent.id)?.mayFill !== false, showParent);
    $("parents").append(row);
    parents.set(parent.id, line);
  }
  const line = parents.get(parent.id);
  if (parent.revision < line.revision) return;
  const legs = parent.legs.map((it) => `${grouped(it.filled)} of ${grouped(it.terms.size)} ${it.terms.symbol}${it.average ? ` at ${it.average}` : ""}`);
  line.revision = parent.revision;
  line.news.textContent = [`${parent.state}: ${legs.join(", ")}`, parent.why].filter(Boolean).join("; ");
  line.mayFill = ["working", "unknown"].includes(parent.state);
  if (!line.mayFill) holdFocus(line.row);
  line.button.hidden = !line.mayFill || me.role === "read";
  showCancelAll();
}

// Of a parent's slices that did not fill, only the latest is worth a row. `latest` has the newest order first.
function withoutOldMisses(latest) {
  const seen = new Set();
  return latest.filter(({ parent, state }) => !parent || state !== "unfilled" || (!seen.has(parent) && seen.add(parent)));
}

function showOrders(...changed) {
  for (const order of changed) {
    if (order.revision > (orders.get(order.number)?.revision ?? 0)) orders.set(order.number, order);
  }
  const latest = [...orders.values()].sort((a, b) => b.number - a.number);
  // An old order that has just ended stays, so that its ending can be read.
  const shown = withoutOldMisses(latest).filter((order, at) => {
    if (at >= SHOWN_ORDERS && isWorking(order)) outlasted.add(order.id);
    return at < SHOWN_ORDERS || outlasted.has(order.id);
  });
  // The chart marks the slots of the latest orders, whether they have rows or not.
  for (const order of latest.slice(SHOWN_ORDERS)) if (!shown.includes(order)) orders.delete(order.number);
  const cells = (it) => [
    el("span", "faint", new Date(it.taken_ms).toLocaleTimeString("en-GB")), grouped(it.slot), named(it) + (it.parent ? ", a slice" : ""),
    it.limit, pill(TONES[it.state] ?? "faint", it.state), outcome(it), it.proof ? pill(TONES[it.proof] ?? "faint", it.proof) : "", it.user ?? "",
  ];
  rows("blotter", shown.map(cells), isShort.orders ? "None is known yet." : "No orders yet. Cover goes out in every slot all the same.");
  for (const name in isShort) $(`short-${name}`).hidden = !isShort[name];
  showWorking(shown.filter(isWorking).reverse());
  const last = withId(lastSent);
  if (last) say("answer", story(last));
  showSend();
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

// As the daemon writes it, so that the same size is always the same terms.
function sizeOf(symbol, name, text) {
  if (!Object.hasOwn(lotSizes, symbol)) return whole(name, text);
  const [, digits, fraction = ""] = /^(?=\.?\d)0*(\d*)(?:\.(\d*))?$/.exec(text.trim()) ?? [];
  if (digits === undefined) throw `${name} must be a plain decimal, such as 0.25, and “${text}” is not. Nothing was sent.`;
  const plain = text.trim().endsWith("0") ? "the zeros at the end" : "add a zero at the end";
  if (/^[1-9]\d{0,2}\.\d{3}$/.test(text.trim())) throw `${name}: the point in ${text} may mark thousands. Leave out the point, or ${plain}. Nothing was sent.`;
  return `${digits || 0}.${fraction}`.replace(/\.?0*$/, "");
}

form.addEventListener("submit", async (event) => {
  event.preventDefault();
  const { side, symbol, limit, ...typed } = readTicket();
  let size, retry_slots, slice, min_slice, minutes, isBlock;
  lastSent = null;
  say("answer");
  try {
    [size, retry_slots] = [sizeOf(symbol, "The size", typed.size), whole("The slots to try again for", typed.retry_slots || "0")];
    if (!limit) throw "The limit is blank: give the worst price that will do. Nothing was sent.";
    const optional = (name, text) => (text?.trim() ? sizeOf(symbol, name, text) : null);
    [slice, min_slice] = [optional("The largest slice", typed.slice), optional("The smallest slice", typed.min_slice)];
    minutes = typed.minutes?.trim() ? whole("The minutes", typed.minutes) : null;
    isBlock = (slice ?? min_slice ?? minutes) !== null;
    if (isBlock && replacing) throw "A block cannot replace an order. Nothing was sent.";
    if (isBlock && !retry_slots === !minutes) throw "A block needs the slots to try for, or else the minutes to spread it over. Nothing was sent.";
  } catch (advice) {
    return say("refusal", advice);
  }
  // The daemon refuses a limit that is no number, and says how to write it.
  if (isDecimal(limit) && !isMeant({ side, size, symbol, limit })) return say("refusal", "Nothing was sent.");
  // An order that is typed anew is the same, however its numbers are written and however long it may try.
  const terms = `${side} ${size} ${symbol}, limit ${Number(limit)}${isBlock ? ", as a block" : ""}`;
  recall(terms);
  const own = unanswered.get(terms) ?? { id: newId(), sends: 0 };
  // A replacement that went again as a plain order could fill beside the old one.
  own.replaces = replacing?.id ?? own.replaces;
  try {
    if ((stored(terms)[0] ?? own.id) === own.id) localStorage[owner + terms] = [own.id, own.replaces].filter(Boolean).join(" ");
  } catch {
    return say("refusal", "The browser would not store the order's id, so nothing was sent. Let this page store data.");
  }
  unanswered.set(terms, own);
  own.sends++;
  own.awaited = (own.awaited ?? 0) + 1;
  const [clear, isPlain] = [clearer(), !replacing];
  // A plain ticket may repeat a replacement from long ago, whose story is not this ticket's.
  lastSent = isPlain && own.replaces ? null : own.id;
  for (const place of ["refusal", "brake", "cancelled"]) say(place);
  report("answer", "Sending…");
  showSend();
  try {
    const order = { id: own.id, side, size, symbol, limit, retry_slots };
    const time = minutes ? { over_seconds: 60 * minutes } : { slots: retry_slots };
    const block = { id: own.id, legs: [{ side, size, symbol, limit, slice, min_slice }], ...time };
    const request = own.replaces ? [`orders/${own.replaces}/replace`, order, 3 * slotMs] : isBlock ? ["parents", block] : ["orders", order];
    const { value, status } = await exchange(...request);
    if (value.legs) {
      showParent(value);
      say("answer", `The block was taken. Mind that ${value.warning}.`);
    } else {
      showOrders(...(value.replacement ? [value.order, value.replacement] : [value]));
    }
    clear();
    forget(terms, own);
    // Both presses of a double click may be sent before either is answered.
    own.isNew ||= status === 201 || (!!value.replacement && !value.repeated);
    if (own.isNew) {
      if (value.replacement && isPlain) say("answer", `That repeats a replacement whose answer was lost. It has been taken now: ${story(value.replacement)}`);
      say("refusal");
    } else {
      const { taken_ms, state } = value.replacement ?? value;
      const taken = taken_ms ? `, on ${new Date(taken_ms).toLocaleString("en-GB")}` : "";
      const news = value.replacement ? "That repeats a replacement whose answer was lost. It was taken" : "That order did get through";
      if (!lastSent) say("answer");
      say("refusal", `${news}${taken}, and is ${state}. Nothing new was sent. For a second order, enter it again.`);
    }
  } catch (problem) {
    if (!withId(lastSent)) say("answer");
    // A browser sends again by itself if a connection ends unanswered, and the door refuses without looking at the id.
    const isInDoubt = [undefined, "stopped", "unauthorized", "too_many"].includes(problem.error);
    if (!isInDoubt && --own.sends === 0) forget(terms, own);
    if (problem.error === "id_in_use" && own.sends > 0) {
      forget(terms, own);
      clear();
      say("refusal", "That order did get through: see the blotter. Nothing new was sent. For a second order, enter it again.");
    } else if (problem.error === "too_late" && own.sends > 0 && !withId(own.id)) {
      // The daemon lacks the replacement, and can never take it now.
      forget(terms, own);
      say("refusal", `That repeats a replacement whose answer was lost, and which was never taken: ${problem.message}. Nothing new was sent. For a new order, send it again.`);
    } else {
      own.isOverdue = true;
      say("refusal", problem.error ? problem.message : `${NO_ANSWER} It is safe to send the same order again from this browser, at ${location.host}.`);
    }
  }
  own.awaited--;
  showUnanswered();
  showSend();
});

async function loadOrders() {
  const [history, open] = await Promise.all([list(`orders?count=${SHOWN_ORDERS}`), list("working")]);
  Object.assign(isShort, { orders: history.isShort, working: open.isShort });
  showOrders(...history.all, ...open.all);
  const hasRoom = history.all.length === SHOWN_ORDERS && withoutOldMisses(history.all).length < SHOWN_ORDERS;
  if (hasRoom) showOrders(...(await list(`orders?count=${LONGEST_LIST}`)).all);
  // The daemon lists only the parents that are working.
  const latest = new Set([...orders.values()].sort((a, b) => b.number - a.number).map((order) => order.parent).filter(Boolean));
  const unshown = [...latest].slice(0, SHOWN_PARENTS).filter((id) => !parents.has(id)).reverse();
  for (const parent of await Promise.all(unshown.map((id) => call(`parents/${id}`).catch(() => null)))) if (parent) showParent(parent);
}

// Returns once the stream has closed or missed a slot, and fails once the daemon does not answer.
async function follow() {
  me = await call("me");
  $("entry").hidden = me.role === "read";
  $("desk").hidden = me.role === "halt";
  // The last status that the stream has given, or that came before it.
  let streamed = await call("status");
  showStatus(streamed);
  while (me.role === "halt") await pause(1000).then(() => call("status")).then(showStatus);
  const socket = new WebSocket(new URL("v1/stream", location.href.replace(/^http/, "ws")), ["bearer", sessionStorage.token]);
  const takeStatus = (status) => {
    showStatus((streamed = status));
    if (isShort.orders || isShort.working) loadOrders().catch(() => {});
  };
  const show = { status: takeStatus, order: showOrders, parent: showParent, balances: showBalances, quotes: takeQuotes };
  let heard = performance.now();
  socket.onmessage = ({ data }) => {
    const event = JSON.parse(data);
    heard = performance.now();
    show[event.type]?.(event);
  };
  socket.onopen = () => {
    // A daemon that was given a backup counts its orders and their revisions anew, and may lack the last one.
    orders.clear();
    say("answer");
    parents.clear();
    $("parents").replaceChildren();
    call("quotes").then(takeQuotes, () => {});
    Promise.all([call("balances").then(showBalances), call("parents?partial=true").then((all) => all.forEach(showParent)), loadOrders()]).catch(() => socket.close());
  };
  try {
    while (socket.readyState <= WebSocket.OPEN) {
      await pause(250);
      if (performance.now() < heard + 2 * slotMs) continue;
      const status = await call("status");
      showStatus(status);
      // Each slot that is sent has an event. Something on the way may have dropped this one connection.
      if (status.sent > streamed.sent + 1) return;
      heard = performance.now();
    }
  } finally {
    socket.close();
  }
}

setInterval(showQuotes, 500);
guardAim("#halt, #send");
for (;;) {
  const problem = await follow().catch((problem) => problem);
  takesOrders = isInTouch = false;
  showSend();
  showFailure(problem, me);
  if (problem?.error === "unauthorized") break;
  $("halt").hidden = me.role === "read";
  // No bound on calls applies to this one, nor to a cancel or a halt.
  await list("working").then((open) => {
    isShort.working = open.isShort;
    for (const order of orders.values()) if (isWorking(order)) orders.delete(order.number);
    showOrders(...open.all);
  }, () => {});
  await pause(1000);
}

// The maker's page. It asks how things stand twice a second.

import { $, el, figure, fill, grouped, guardAim, pill, rows } from "./common.js";
import { call, doubt, isRefusal, list, pause, say, showFailure, showNotices, showTouch } from "./daemon.js";

const SHOWN_FILLS = 20;
const SHOWN_SPELLS = 12;
const SIDES = ["bid", "ask"];

// By symbol: each asset's card. It lasts, so that its buttons keep a press and the focus.
const cards = new Map();
// The token's name and role, once they are known.
let me = {};
// The paths of the pulls that have had no answer yet.
const pulling = new Set();
// Counts the answers to commands. A look that began before one may be older than it.
let answers = 0;
// What was pulled and halted by the last command's answer, while the page says what that command did.
let doneAt = null;
// By symbol: how each rule stood when its next packet last waited for no report.
const steady = new Map();
// Whether the venue serves orders. If not, no quote is live, whatever the packets hold.
let isServed = true;
// Draws the rules anew, beside what the last look found.
let showRules = () => {};

const known = (amount) => (amount == null ? "not known yet" : grouped(amount));
const brakes = ({ halted, halted_only, pulled }) => JSON.stringify([!!halted, halted_only, pulled]);
const share = (part, whole) => (whole ? `${Math.floor((100 * part) / whole)}%` : "–");

// Says what became of a command, and returns whether that is final. If it is not, `next` says what follows.
async function command(path, done, next = "") {
  doneAt = null;
  try {
    const quoting = await call(path, {});
    answers++;
    showRules(quoting);
    doneAt = brakes(quoting);
    const since = me.role === "halt" ? ` That was at ${new Date().toLocaleTimeString("en-GB")}. This token cannot see whether quoting has resumed since.` : "";
    say("done", `${done}${quoting.slot == null ? "" : ` from slot ${grouped(quoting.slot)}`}.${since}`);
    return true;
  } catch (problem) {
    say("done", isRefusal(problem) ? `That was not done: ${problem.message}` : doubt(problem) + next);
    return isRefusal(problem);
  }
}

// It asks nothing first, and goes on until the daemon has saved it or refused.
async function pull(path, what) {
  if (pulling.has(path)) return;
  pulling.add(path);
  say("done", `Pulling ${what}…`);
  while (!(await command(path, `Pulled ${what}`, " The pull is being sent again."))) await pause(500);
  pulling.delete(path);
}

guardAim("#pull");
$("pull").onclick = () => pull("pull", "everything");

// With no symbol it ends the halt of everything, and leaves the caps as they are.
function reset(capped) {
  if (!capped) return confirm("End the halt? The caps stay as they are.") && command("reset", "Reset");
  return confirm(`Quote ${capped} again, and start its cap's window afresh?`) && command(`reset?${new URLSearchParams({ cap: capped })}`, `Reset the cap of ${capped}`);
}

function addCard(symbol) {
  const section = $("asset").content.firstElementChild.cloneNode(true);
  const card = { section, pulled: [] };
  section.querySelector("h2").textContent = symbol;
  section.querySelector("table").id = `quotes-${symbol}`;
  card.buttons = SIDES.map((side) => {
    const [query, what] = [new URLSearchParams({ symbol, side }), `the ${side}s for ${symbol}`];
    const unpull = () => confirm(`Quote ${what} again?`) && command(`unpull?${query}`, `Unpulled ${what}`);
    const button = el("button", "brake");
    button.onclick = () => (card.pulled.includes(side) ? unpull() : pull(`pull?${query}`, what));
    // The card may move while it is pressed.
    button.onpointerdown = ({ pointerId }) => button.setPointerCapture(pointerId);
    return button;
  });
  section.querySelector("nav").append(...card.buttons);
  $("assets").append(section);
  cards.set(symbol, card);
}

function shortfalls(quoting, holding, quotes, unit) {
  const told = (all, verdict) => all.filter((it) => it.holding === holding).map((it) => `The ${quotes} ${verdict}: they need ${grouped(it.needs)} ${unit}.`);
  return [...told(quoting.not_live, "were not live"), ...told(quoting.trimmed, "are trimmed")];
}

function showAsset(symbol, quoting, activity) {
  const card = cards.get(symbol);
  const standing = quoting.rules.find((it) => it.rule.symbol === symbol);
  const pulled = quoting.pulled.find((it) => it.symbol === symbol)?.side;
  card.pulled = SIDES.filter((side) => pulled === side || pulled === "both");
  SIDES.forEach((side, at) => {
    const isPulled = card.pulled.includes(side);
    const [textContent, hidden] = [`${isPulled ? "Unpull" : "Pull"} ${side}s`, isPulled ? me.role !== "owner" : me.role === "read"];
    if (card.buttons[at].textContent !== textContent) Object.assign(card.buttons[at], { textContent, hidden });
  });

  const bands = standing?.offer.bands.filter((_, band) => standing.rule.fills[band]) ?? [];
  const isQuoted = isLive(standing);
  const source = !standing ? "no rule" : standing.stopped ? "stopped" : standing.lapses == null ? "from the file" : "streamed";
  const live = activity && `bid live in ${share(activity.bid_slots, activity.slots)} of slots, ask in ${share(activity.ask_slots, activity.slots)}`;
  const facts = [`reference ${standing?.offer.reference ?? "–"}`, source, live].filter(Boolean).join(" · ");
  fill(card.section.querySelector(".note"), [isQuoted ? pill("good", "quoting") : pill("bad", "not quoting"), el("span", "", ` ${facts}`)]);

  const price = (text, bps) => (isQuoted && text ? el("span", "", el("b", "", text), el("small", "faint", `${bps.toFixed(1)} bps`)) : "–");
  const count = (fills) => (isQuoted && fills) || "–";
  const cells = (it) => [
    grouped(it.up_to), count(it.bid_fills), price(it.bid, it.bid_bps), price(it.ask, it.ask_bps), count(it.ask_fills), `${it.wanted_bid ?? "–"}\u00a0/ ${it.wanted_ask ?? "–"}`,
  ];
  rows(`quotes-${symbol}`, bands.map(cells), "No band has fills.");
  const widened = isQuoted ? standing.offer.widened.map((why) => `Rounded: ${why}.`) : [];
  const reasons = standing?.withheld && !standing.waits ? [`Not quoted, as ${standing.withheld}.`] : standing?.reduced.map((why) => `Reduced, as ${why}.`);
  fill(card.section.lastElementChild, [...(reasons ?? []), ...widened, ...shortfalls(quoting, symbol, "asks", "lots")].map((text) => el("p", "warn", text)));
}

// A tight cap leaves the next packet empty in each slot until the last report comes. Meanwhile the quotes that are out are shown.
function steadied(quoting) {
  const rules = quoting.rules.map((standing) => {
    const { symbol } = standing.rule;
    if (!standing.waits) steady.set(symbol, standing);
    const last = steady.get(symbol);
    return standing.waits && last && !last.withheld ? last : standing;
  });
  return { ...quoting, rules };
}

const isLive = (standing) => isServed && !!standing && (standing.waits || (!standing.withheld && standing.offer.bands.some((band) => band.bid || band.ask)));

function showQuoting(quoting, activity) {
  const symbols = new Set([...quoting.rules.map((it) => it.rule.symbol), ...quoting.pulled.map((it) => it.symbol)]);
  for (const symbol of symbols) {
    if (!cards.has(symbol)) addCard(symbol);
    showAsset(symbol, quoting, activity.find((it) => it.symbol === symbol));
  }
  for (const [symbol, card] of cards) card.section.hidden = !symbols.has(symbol);
  $("no-rules").hidden = quoting.rules.length > 0;
  $("reset").hidden = !quoting.halted || me.role !== "owner";
  const capped = quoting.halted && quoting.halted_only[0];
  $("reset").textContent = capped ? `Reset the cap of ${capped}` : "Reset";
  $("reset").onclick = () => reset(capped);
  const halt = quoting.halted && `Halted: ${quoting.halted}. ${quoting.halted_only.length ? "The other assets go on." : "Nothing is quoted until a reset."}`;
  say("halted", [halt, ...shortfalls(quoting, "cash", "bids", "in cash")].filter(Boolean).join("\n"));
}

function showFills({ all, isShort }) {
  const edge = (it) => ((it.side === "sell" ? 1e4 : -1e4) * (it.price - it.reference)) / it.reference;
  const cells = (it) => [
    el("span", "faint", it.time_ms ? new Date(it.time_ms).toLocaleTimeString("en-GB") : "–"), grouped(it.slot),
    `${it.side === "buy" ? "bought" : "sold"} ${grouped(it.lots)} ${it.symbol}`, it.price,
    it.void ? pill("bad", "void") : it.reference ? edge(it).toFixed(1) : "–",
  ];
  rows("fills", all.map(cells), isShort ? "None is known yet." : "Nothing has traded yet.");
  $("short-fills").hidden = !isShort;
}

function showInventory({ lots }, activity) {
  const cells = ([symbol, held]) => {
    const { bought = 0, sold = 0 } = activity.find((it) => it.symbol === symbol) ?? {};
    return [el("b", "", symbol), known(held), grouped(bought), grouped(sold)];
  };
  rows("inventory", Object.entries(lots).map(cells), "");
}

// Assets that were out for the same slots and reason share a row.
function showSpells(activity) {
  const groups = new Map();
  for (const { symbol, spells } of activity) {
    for (const { first, last, side, why } of spells) {
      const key = `${first} ${last} ${why}`;
      if (!groups.has(key)) groups.set(key, { first, last, why, names: [] });
      groups.get(key).names.push(side === "both" ? symbol : `${symbol} ${side}s`);
    }
  }
  const latest = [...groups.values()].sort((a, b) => b.last - a.last || b.first - a.first).slice(0, SHOWN_SPELLS);
  const cells = ({ first, last, names, why }) => [
    first === last ? grouped(first) : `${grouped(first)}–${grouped(last)}`,
    names.length > 4 ? `${names[0]} and ${names.length - 1} more` : names.join(", "), why,
  ];
  rows("spells", latest.map(cells), "There have been none.");
}

function showFigures(quoting, { cash }, activity) {
  const quoted = quoting.rules.filter(isLive);
  const total = (key) => grouped(+activity.reduce((sum, it) => sum + Number(it[key]), 0).toPrecision(15));
  fill($("figures"), [
    figure("Assets quoted", `${quoted.length} of ${quoting.rules.length}`, quoting.slot == null ? "no packet yet" : `for slot ${grouped(quoting.slot)}`),
    figure("Cash", known(cash), "by the venue's statements"),
    figure("Units bought", total("bought"), "since the daemon started"),
    figure("Units sold", total("sold"), "since the daemon started"),
  ]);
}

async function look() {
  if (!me.role) me = await call("me");
  const began = answers;
  const book = me.role === "halt" ? [] : [call("rules"), call("balances"), call("activity"), list(`fills?count=${SHOWN_FILLS}`)];
  const [status, quoting, balances, activity, fills] = await Promise.all([call("status"), ...book]);
  $("subtitle").textContent = [status.account, status.venue, me.role !== "owner" && me.name].filter(Boolean).join(" · ");
  $("controls").hidden = me.role === "read";
  isServed = !status.unserved;
  showTouch(status);
  showNotices(status);
  if (!quoting || began !== answers) return;
  if (doneAt && doneAt !== brakes(quoting)) say("done");
  $("book").hidden = $("figures").hidden = false;
  showRules = (latest) => {
    showFigures(latest, balances, activity);
    showQuoting(steadied(latest), activity);
  };
  showRules(quoting);
  showFills(fills);
  showInventory(balances, activity);
  showSpells(activity);
}

for (;;) {
  const problem = await look().then(() => null, (problem) => problem);
  if (problem) showFailure(problem, me);
  if (problem?.error === "unauthorized") break;
  await pause(500);
}

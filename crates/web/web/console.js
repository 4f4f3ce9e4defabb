// The public page. It draws /v1/overview, twice a second.

import { $, el, figure, fill, grouped, lines, pill, rows, showLink, svg, timeline } from "./common.js";

const OFFENCES = {
  wrong_share: "sent a wrong share",
  wrong_tape: "spoilt a tape",
  wrong_result: "signed a wrong result",
  equivocation: "equivocated",
  silence: "went silent",
};
const ROW = 17;

const duration = (ms) => (ms == null ? "–" : ms < 1000 ? `${ms} ms` : `${(ms / 1000).toFixed(1)} s`);

function showHealth(tone, headline, ...details) {
  $("health").className = `card ${tone}`;
  fill($("health"), [el("h2", "", headline), ...details.map((parts) => el("p", "", ...parts))]);
}

function health(view) {
  if (!view.health) return showHealth("warn", "The venue's health is unknown", ["No relay has sent this console a block yet."]);
  const { trading, alarms, halted_assets } = view.health;
  const names = [...new Set(alarms.map((alarm) => alarm.name))];
  const details = names.map((name) => [el("b", "", name), " ", alarms.filter((it) => it.name === name).map((it) => it.detail).join("; ")]);
  if (halted_assets.length) details.push([`The custodian has halted ${halted_assets.join(", ")}.`]);
  if (names.includes("VenueHalted")) showHealth("bad", "The venue is halted", ...details);
  else if (names.includes("LedgerStalled")) showHealth("bad", "The venue has stalled, or this console has lost its relays", ...details);
  else if (!trading) showHealth("bad", "The venue is not trading", ...details);
  else if (details.length) showHealth("warn", "The venue is trading, with warnings", ...details);
  else showHealth("good", "The venue is trading", ["The ledger shows no alarm."]);
}

function figures(view) {
  const results = view.slots.filter((slot) => slot.final_ms != null && !slot.refused);
  const waits = (key) => results.map((slot) => slot[key]).filter((ms) => ms != null).sort((a, b) => a - b);
  const median = (sorted) => duration(sorted[sorted.length >> 1]);
  const last = view.slots.at(-1);
  fill($("figures"), [
    figure("Slot", last ? grouped(last.slot) : "–", last ? `one every ${duration(view.slot_ms)}` : "making keys and stock"),
    figure("Traders in it", last ? grouped(last.packets) : "–", "with an order or without"),
    figure("Final after", median(waits("final_ms")), `median of ${results.length}; slowest ${duration(waits("final_ms").at(-1))}`),
    figure("Proof after", median(waits("proved_ms")), `median; ${view.backlog} on the way`),
    figure("Tapes in stock", view.tapes, "one is used in each slot"),
  ]);
}

function receipts(view, last) {
  const { slots, x, draw } = timeline("receipts", view.nodes.length * ROW, last);
  const bySlot = new Map(view.slots.map((row) => [row.slot, row]));
  const look = (row, node) => {
    if (!row) return ["blank solid", "no record"];
    if (row.receipts.includes(node)) return ["good solid", "in the seal"];
    if (row.ejected.includes(node)) return ["faint hollow", "ejected"];
    return row.absent.includes(node) ? ["bad solid", "absent"] : ["warn hollow", "not in the seal"];
  };
  draw(...view.nodes.flatMap(({ name }, node) => [
    svg("text", { x: 0, y: node * ROW + 12 }, name),
    ...slots.map((slot) => {
      const [style, meaning] = look(bySlot.get(slot), node);
      const box = { class: style, x: x(slot) - 5, y: node * ROW + 1.5, width: 10, height: ROW - 4, rx: 2 };
      return svg("rect", box, svg("title", {}, `${name}, slot ${slot}: ${meaning}`));
    }),
  ]));
}

function traffic(view, last) {
  const series = (key, tone, legend, name) => {
    const points = view.slots.filter((row) => row[key] != null).map((row) => [row.slot, row[key]]);
    $(legend).textContent = points.length ? `${name}, ${grouped(points.at(-1)[1])} bytes` : name;
    return { tone, points };
  };
  lines("traffic", 84, last, [
    series("packet_bytes", "good", "packet-bytes", "masked packets"),
    series("outcome_bytes", "other", "outcome-bytes", "masked outcomes"),
  ]);
}

function slots(view) {
  const verdict = (row) => (row.paused ? pill("faint", "paused") : row.refused ? pill("bad", `refused: ${row.refused}`)
    : row.proved_ms != null ? pill("good", "proved") : row.final_ms != null ? pill("other", "settled") : pill("faint", "sealed"));
  const cells = (row) => [
    grouped(row.slot), verdict(row), grouped(row.packets), `${row.receipts.length} of ${view.nodes.length}`, row.crew.length || "–",
    duration(row.final_ms), duration(row.proved_ms), el("span", "hash faint", row.digest?.slice(0, 12) ?? "–"),
  ];
  rows("slots", view.slots.slice(-8).reverse().map(cells), "No slot has been sealed yet.");
}

function bonds(view) {
  const cells = (node) => {
    const left = el("i", node.bond === view.bond ? "good" : "warn");
    left.style.width = `${(100 * node.bond) / view.bond}%`;
    return [node.name, node.ejected ? pill("bad", "ejected") : el("div", "", left), grouped(node.bond)];
  };
  rows("bonds", view.nodes.map(cells), "No block has come yet.");
}

function slashings(view) {
  const card = (it) => el("article", "",
    el("b", "bad", `${it.node} ${OFFENCES[it.offence] ?? it.offence}`),
    el("div", "", `in slot ${grouped(it.slot)}, and lost ${grouped(it.amount)}`),
    el("p", "", it.explanation?.split("\n")[1] ?? "This console has not seen the blocks that show it. An auditor's record has them."),
    it.evidence ? Object.assign(el("a", "button", "Download the evidence"), { href: `evidence/${it.evidence}` }) : "",
  );
  fill($("slashings"), view.slashings.length ? view.slashings.toReversed().map(card) : [el("article", "faint", "No node has been slashed.")]);
}

function show(view) {
  const last = view.slots.at(-1)?.slot ?? 0;
  $("subtitle").textContent = `${grouped(view.traders)} traders · ${view.makers} makers · ${view.assets} assets · epoch ${view.epoch}`;
  $("venue").textContent = `Venue ${view.venue}, ${view.id.slice(0, 16)}.`;
  if (!view.height) showLink("warn", "waiting for a relay");
  else if (!view.health.trading) showLink("warn", `block ${grouped(view.height)}`);
  else showLink("good", `live · block ${grouped(view.height)}`);
  [health, figures, receipts, traffic, slots, bonds, slashings].forEach((part) => part(view, last));
}

for (;;) {
  const view = await fetch("v1/overview", { signal: AbortSignal.timeout(4000) }).then((answer) => answer.json()).catch(() => null);
  if (view?.slots) {
    show(view);
  } else {
    showLink("bad", "the console does not answer", "The console does not answer.");
    showHealth("faint", "The venue's health is unknown");
  }
  await new Promise((resume) => setTimeout(resume, 500));
}

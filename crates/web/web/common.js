// What the pages draw with. Text only ever goes in as text, never as markup.

export const $ = (id) => document.getElementById(id);

export function el(tag, classes, ...children) {
  const element = document.createElement(tag);
  if (classes) element.className = classes;
  element.append(...children);
  return element;
}

export function svg(tag, attributes, ...children) {
  const element = document.createElementNS("http://www.w3.org/2000/svg", tag);
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, value);
  element.append(...children);
  return element;
}

/** Groups the digits of a number, or of a decimal in a string, without rounding it. */
export const grouped = (amount) => String(amount).replace(/^\d+/, (whole) => whole.replace(/\B(?=(\d{3})+$)/g, ","));

export const pill = (tone, text) => el("span", `pill ${tone}`, text);

/** Leaves alone what has not changed, so that a click or a selection survives. */
export function fill(parent, children) {
  children.forEach((child, at) => {
    const old = parent.children[at];
    if (!old) parent.append(child);
    else if (!old.isEqualNode(child)) old.replaceWith(child);
  });
  while (parent.children.length > children.length) parent.lastElementChild.remove();
}

/** Each cell takes its column's class from the table's head. */
export function rows(id, cells, ifEmpty) {
  const heads = $(id).tHead.rows[0].cells;
  const row = (values) => el("tr", "", ...values.map((value, at) => el("td", heads[at].className, value)));
  const empty = el("tr", "", Object.assign(el("td", "empty", ifEmpty), { colSpan: heads.length }));
  fill($(id).tBodies[0], cells.length ? cells.map(row) : [empty]);
}

const focus = (line) => Object.assign(line, { tabIndex: -1 }).focus({ preventScroll: true });

/** Call it before a line loses its buttons. If one has the focus, the line takes it, so that the next Tab stays near. */
export function holdFocus(line) {
  if (line.contains(document.activeElement)) focus(line);
}

/** Gives a line's focus to a neighbour, and never to a button, which a second Enter would press. */
export function removeLine(line) {
  if (line.contains(document.activeElement)) focus(line.nextElementSibling ?? line.previousElementSibling ?? line.parentElement);
  line.remove();
}

/** How long a person may take between seeing a button and pressing it. */
const AIM_MS = 1000;

/** Drops a press of a button that has only just taken another's place under the pointer, unless it is one of `always`. */
export function guardAim(always) {
  const notice = Object.assign(el("p", "card"), { id: "missed", role: "alert", hidden: true });
  let [looks, pressed, hiding] = [[], null, null];
  document.body.append(notice);
  setInterval(() => {
    const place = (button) => ({ button, label: button.textContent, box: button.getBoundingClientRect() });
    const look = { time: performance.now(), scrollX, scrollY, places: Array.from(document.querySelectorAll("button"), place) };
    // The last look from before that span shows how the page was at its beginning.
    looks = [...looks.filter((_, at) => !(looks[at + 1]?.time < look.time - AIM_MS)), look];
  }, 50);

  // Scrolling moves a button in the window or in the document, and never in both.
  function wasAnother(look, button, { clientX, clientY, pageX, pageY }) {
    const at = (x, y) => look.places.find(({ box }) => box.left <= x && x < box.right && box.top <= y && y < box.bottom);
    const there = [at(clientX, clientY), at(pageX - look.scrollX, pageY - look.scrollY)].filter(Boolean);
    return there.length > 0 && !there.some((place) => place.button === button && place.label === button.textContent);
  }

  addEventListener("pointerdown", (event) => {
    const button = event.target.closest("button");
    pressed = button && { button, label: button.textContent, isMeant: !looks.some((look) => wasAnother(look, button, event)) };
  }, true);
  addEventListener("click", (event) => {
    const button = event.target.closest("button");
    const isByKey = event.detail === 0;
    if (!button || isByKey || button.matches(always)) return;
    notice.hidden = pressed?.button === button && pressed.label === button.textContent && pressed.isMeant;
    if (notice.hidden) return;
    event.preventDefault();
    event.stopPropagation();
    notice.textContent = `“${button.textContent}” had only just come under the pointer, so that press did nothing. Press again if you meant it.`;
    clearTimeout(hiding);
    hiding = setTimeout(() => (notice.hidden = true), 8 * AIM_MS);
  }, true);
}

let lastAnswer = null;

/** With a `failure`, the page says in a banner that it cannot follow its server, and greys out what it had. */
export function showLink(tone, text, failure) {
  Object.assign($("link"), { className: `pill ${tone}`, textContent: text });
  if (!failure) lastAnswer = new Date();
  const age = lastAnswer ? ` What is shown is from ${lastAnswer.toLocaleTimeString("en-GB")}.` : "";
  Object.assign($("silence"), { textContent: failure ? failure + age : "", hidden: !failure });
}

export const figure = (name, value, note) => el("div", "", el("span", "", name), el("b", "", value), el("span", "", note));

const GUTTER = 58;
const COLUMN = 13;

/** Readies a chart with one column for each slot up to `last`, and labels the slots under it. */
export function timeline(id, height, last) {
  const chart = $(id);
  chart.setAttribute("height", height + 20);
  const width = chart.getBoundingClientRect().width;
  const columns = Math.max(1, Math.floor((width - GUTTER) / COLUMN));
  const first = Math.max(0, last + 1 - columns);
  const x = (slot) => GUTTER + (slot - first + 0.5) * COLUMN;
  const slots = Array.from({ length: columns }, (_, at) => first + at);
  const labelled = slots.filter((slot) => slot % 10 === 0 && x(slot) < width - 16);
  const labels = labelled.map((slot) => svg("text", { x: x(slot), y: height + 15, "text-anchor": "middle" }, slot));
  return { first, slots, x, width, draw: (...parts) => chart.replaceChildren(...labels, ...parts) };
}

/** Draws lines of [slot, bytes] from a zero baseline. A slot with no figure is a gap. `marked` slots get a dot. */
export function lines(id, height, last, series, marked = new Set()) {
  const { first, x, width, draw } = timeline(id, height, last);
  const most = Math.max(1, ...series.flatMap(({ points }) => points.map(([, bytes]) => bytes)));
  const step = 10 ** Math.floor(Math.log10(most));
  const top = Math.ceil((most * 1.15) / step) * step;
  const y = (bytes) => height - (bytes / top) * (height - 8);
  const size = (bytes) => (bytes >= 1e6 ? `${bytes / 1e6} MB` : bytes >= 1e3 ? `${bytes / 1e3} kB` : `${bytes} B`);
  const axes = [0, top / 2, top].flatMap((bytes) => [
    svg("line", { class: "axis", x1: GUTTER, x2: width, y1: y(bytes), y2: y(bytes) }),
    svg("text", { x: 0, y: y(bytes) + 4 }, size(bytes)),
  ]);
  const drawn = series.flatMap(({ tone, points }) => {
    const shown = points.filter(([slot]) => slot >= first);
    const stroke = ([slot, bytes], at) => `${shown[at - 1]?.[0] === slot - 1 ? "L" : "M"}${x(slot) - COLUMN / 2} ${y(bytes)}h${COLUMN}`;
    const dot = ([slot, bytes]) => svg("circle", { class: "solid warn", cx: x(slot), cy: y(bytes), r: 4.5 });
    return [svg("path", { class: `line ${tone}`, d: shown.map(stroke).join("") }), ...shown.filter(([slot]) => marked.has(slot)).map(dot)];
  });
  draw(...axes, ...drawn);
}

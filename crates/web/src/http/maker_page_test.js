// Runs the maker's page, whose source is given on standard input, with a daemon and a document that are stubs.

const assert = require("node:assert/strict");

// All but its imports, and the loop that follows the daemon.
const source = require("node:fs").readFileSync(0, "utf8").replace(/^(import .*$|export )/gm, "").split("\nfor (;;)")[0];

const nothing = () => {};
let saidBeforeLastCall;

function open(elements, fetch) {
  const $ = (id) => (elements[id] ??= {});
  const drawing = { grouped: String, guardAim: nothing, showLink: nothing, fill: nothing, figure: nothing, rows: (id, _, ifEmpty) => ($(id).ifEmpty = ifEmpty) };
  const globals = { $, fetch, ...drawing, location: {}, sessionStorage: {}, history: { replaceState: nothing }, addEventListener: nothing };
  return new Function(...Object.keys(globals), `${source}; return look`)(...Object.values(globals));
}

// Gives what the table of fills says, and whether the warning that it may be short is hidden.
async function lookAtNoFills(isWhole) {
  const [elements, rules] = [{}, { rules: [], pulled: [], not_live: [], trimmed: [] }];
  const look = open(elements, async (path) => {
    const isRefused = !isWhole && path.includes("fills") && !path.includes("partial=true");
    const value = isRefused ? { error: "not_ready" } : { "v1/rules": rules, "v1/balances": { lots: {} } }[path] ?? [];
    return { ok: !isRefused, json: async () => value };
  });
  await look();
  return [elements.fills.ifEmpty, elements["short-fills"]?.hidden ?? true];
}

// Presses "Pull everything" twice. Gives the calls that were made, and what the page says in the end.
async function press(...answers) {
  const [elements, calls] = [{}, []];
  const fetch = async (path, { method }) => {
    calls.push(`${method} ${path}`);
    saidBeforeLastCall = elements.done.textContent;
    const answer = answers.shift();
    if (answer === "silence") throw new TypeError();
    return { ok: !answer?.error, json: async () => answer ?? {} };
  };
  open(elements, fetch);
  await Promise.all([elements.pull.onclick(), elements.pull.onclick()]);
  return [calls, elements.done.textContent];
}

(async () => {
  assert.deepEqual(await press("silence", { slot: 7 }), [["POST v1/pull", "POST v1/pull"], "Pulled everything from slot 7."]);
  assert.deepEqual(await press({ error: "forbidden", message: "no" }), [["POST v1/pull"], "That was not done: no"]);
  for (const [error, meanwhile] of [["not_saved", /^Not saved yet: why/], ["stopped", /did not answer/]]) {
    assert.deepEqual(await press({ error, message: "why" }, { slot: 7 }), [["POST v1/pull", "POST v1/pull"], "Pulled everything from slot 7."]);
    assert.match(saidBeforeLastCall, meanwhile);
  }
  assert.deepEqual(await lookAtNoFills(true), ["Nothing has traded yet.", true]);
  assert.deepEqual(await lookAtNoFills(false), ["None is known yet.", false], "it says that nothing has traded");
})();

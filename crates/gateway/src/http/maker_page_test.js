// Runs the maker's page, whose source is given on standard input, with a daemon and a document that are stubs.

const assert = require("node:assert/strict");

// All but its imports, and the loop that follows the daemon.
const source = require("node:fs").readFileSync(0, "utf8").replace(/^(import .*$|export )/gm, "").split("\nfor (;;)")[0];

// Presses "Pull everything" twice. Gives the calls that were made, and what the page says in the end.
async function press(...answers) {
  const [elements, calls, nothing] = [{}, [], () => {}];
  const fetch = async (path, { method }) => {
    calls.push(`${method} ${path}`);
    const answer = answers.shift();
    if (answer === "silence") throw new TypeError();
    return { ok: !answer?.error, json: async () => answer ?? {} };
  };
  const globals = { $: (id) => (elements[id] ??= {}), fetch, grouped: String, guardAim: nothing, location: {}, sessionStorage: {}, history: { replaceState: nothing }, addEventListener: nothing };
  new Function(...Object.keys(globals), source)(...Object.values(globals));
  await Promise.all([elements.pull.onclick(), elements.pull.onclick()]);
  return [calls, elements.done.textContent];
}

(async () => {
  assert.deepEqual(await press("silence", { slot: 7 }), [["POST v1/pull", "POST v1/pull"], "Pulled everything from slot 7."]);
  assert.deepEqual(await press({ error: "forbidden", message: "no" }), [["POST v1/pull"], "That was not done: no"]);
})();

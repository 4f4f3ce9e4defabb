// Runs the trader's page, whose source is given on standard input, with a daemon and a document that are stubs.

const assert = require("node:assert/strict");

// All but its import, and the loop that follows the daemon.
const source = require("node:fs").readFileSync(0, "utf8").replace(/^import .*$/m, "").split("\nfor (;;) {")[0];

function open() {
  const [elements, calls, nothing] = [{}, [], () => {}];
  const $ = (id) => (elements[id] ??= { addEventListener: (_, handle) => (elements[id].handle = handle), size: {}, symbol: [0] });
  const globals = {
    $, el: nothing, grouped: nothing, lines: nothing, pill: nothing, rows: nothing, showLink: nothing, addEventListener: nothing,
    location: {}, sessionStorage: {}, history: { replaceState: nothing }, crypto: require("node:crypto").webcrypto,
    FormData: function () { return Object.entries({ side: "buy", size: "1", symbol: "ACME", limit: "1", retry_slots: "0" }); },
    fetch: (_, { body }) => new Promise((resolve, reject) => body && calls.push({ id: JSON.parse(body).id, resolve, reject })),
  };
  const showStatus = new Function(...Object.keys(globals), `${source}; return showStatus`)(...Object.values(globals));
  let settled = 0;
  // Sends an order in a later slot. Its answer is an error's name, "taken" or "silence", and gives what the page then says.
  return () => {
    showStatus({ settled: ++settled });
    const handled = elements.ticket.handle({ preventDefault: nothing });
    const { id, resolve, reject } = calls.pop();
    const answer = async (error) => {
      if (error === "silence") reject(new TypeError());
      else resolve({ ok: error === "taken", json: async () => (error === "taken" ? {} : { error, message: error }) });
      await handled;
      return elements.refusal.textContent;
    };
    return { id, answer };
  };
}

async function keepsIdAfter(...answers) {
  const send = open();
  let last;
  for (const answer of answers) await (last = send()).answer(answer);
  const { id } = send();
  assert.ok(id === last.id || id.startsWith(`after:${answers.length + 1}:`), id);
  return id === last.id;
}

(async () => {
  for (const answers of [["taken"], ["not_ready"], ["bad_price"], ["too_many", "not_ready"], ["silence", "taken"], ["silence", "id_in_use"]]) {
    assert.equal(await keepsIdAfter(...answers), false, `it keeps a stale id after ${answers}`);
  }
  for (const answers of [["silence"], ["stopped"], ["silence", "not_ready"], ["stopped", "bad_price", "not_ready"]]) {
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
})();

// How the trader's page and the maker's call their own daemon, and say what is wrong with it.

import { $, grouped, showLink } from "./common.js";

const PATIENCE_MS = 4000;
export const NO_ANSWER = "The daemon did not answer.";

// The daemon's pass, which is worth nothing once that daemon has stopped, comes
// after the "#", which is never sent. It is moved out of the address bar, and kept for this tab alone.
if (location.hash) sessionStorage.token = location.hash.slice(1);
history.replaceState(null, "", location.pathname);
addEventListener("hashchange", () => location.reload());

export const pause = (ms) => new Promise((resume) => setTimeout(resume, ms));

export async function exchange(path, body, moreMs = 0) {
  const headers = { authorization: `Bearer ${sessionStorage.token ?? ""}` };
  const signal = AbortSignal.timeout(PATIENCE_MS + moreMs);
  const answer = await fetch(`v1/${path}`, { headers, signal, ...(body && { method: "POST", body: JSON.stringify(body) }) });
  const value = await answer.json();
  if (!answer.ok) throw value;
  return { value, status: answer.status };
}

export const call = async (path, body) => (await exchange(path, body)).value;

// A daemon that lacks slots knows only a part of a list.
export async function list(path) {
  try {
    return { all: await call(path), isShort: false };
  } catch (problem) {
    if (problem.error !== "not_ready") throw problem;
    return { all: await call(`${path}${path.includes("?") ? "&" : "?"}partial=true`), isShort: true };
  }
}

// Whether a command was surely not done. One that is not saved has acted, and a daemon that has stopped may have done it.
export const isRefusal = ({ error }) => !!error && !["not_saved", "stopped"].includes(error);

// What to say of any other problem.
export const doubt = ({ error, message }) => (error === "not_saved" ? `Not saved yet: ${message}.` : NO_ANSWER);

export function say(id, text) {
  Object.assign($(id), { textContent: text ?? "", hidden: !text });
}

export function showTouch(status) {
  if (status.unserved) showLink("warn", "the venue serves no orders");
  else if (status.ready) showLink("good", `slot ${grouped(status.sent)} · ${status.relays} relays`);
  else showLink("warn", "not in touch with the venue");
}

// The worst comes first, and hides none of the others.
export function showNotices(status) {
  const cause = status.pace?.is_rationed ? "has too few nodes" : "is outside its hours";
  const pace = status.pace && `The venue ${cause}, and trades in one slot of ${status.pace.every}: next at ${new Date(status.pace.next_ms).toLocaleTimeString()}`;
  const unserved = status.unserved && !status.halted && `The venue serves no orders, as ${status.unserved}`;
  const notices = [status.halted, status.new_key, status.alarm && `Alarm: ${status.alarm}`, status.desk_halt, unserved, status.trouble, ...(status.restrictions ?? []), pace];
  say("notice", [...new Set(notices.filter(Boolean))].join("\n"));
}

// Says why the page cannot follow the daemon.
export function showFailure(problem, me = {}) {
  if (problem?.error === "unauthorized") {
    const own = "This page needs the daemon's token, which changes at each start. Run “quillmark page”, and open the address that it prints.";
    const ask = "has been revoked. Ask the daemon's owner for another.";
    if (me.role && me.role !== "owner") showLink("bad", "token revoked", `The token of ${me.name} ${ask}`);
    else showLink("bad", "no token", me.role || !sessionStorage.token ? own : `${own} If yours is a named token, it ${ask}`);
  } else if (problem?.error) {
    showLink("bad", problem.error === "too_many" ? "the daemon has too many calls" : "the daemon refuses", `The daemon says: ${problem.message}.`);
  } else {
    showLink("bad", "the daemon does not answer", "The daemon does not answer.");
  }
}

// Tries the console and the trader's page in a real browser, against a venue that it starts, in which a node lies.
//
//   npm install --prefix /tmp/browser playwright-core
//   NODE_PATH=/tmp/browser/node_modules node scripts/browser.mjs target/release/quillmark SCREENSHOT_FOLDER
//
// CHROMIUM names the browser, if it is not /usr/bin/chromium.

import assert from "node:assert/strict";
import { execFileSync, spawn } from "node:child_process";
import { mkdirSync } from "node:fs";
import { createRequire } from "node:module";
import { join } from "node:path";

const { chromium } = createRequire(import.meta.url)("playwright-core");
const [program, shots] = process.argv.slice(2);
mkdirSync(shots, { recursive: true });

const faults = ["14,pause,node1,3", "28,kill,node5,6", "46,lie,node3,2"].flatMap((fault) => ["--fault", fault]);
const venue = spawn(program, ["up", "--traders", "60", ...faults], { stdio: ["ignore", "pipe", "inherit"] });
process.on("exit", () => venue.kill());
const banner = await new Promise((resolve, reject) => {
  let text = "";
  venue.stdout.on("data", (more) => (text += more).includes("Ctrl-C") && resolve(text));
  venue.on("exit", () => reject(new Error("the venue stopped")));
});
const [consoleUrl, traderUrl] = ["console", "trader"].map((name) => banner.match(new RegExp(`  ${name} +(\\S+)`))[1]);

const browser = await chromium.launch({ executablePath: process.env.CHROMIUM ?? "/usr/bin/chromium", args: ["--disable-background-networking"] });
const faultsSeen = [];
async function open(url) {
  const page = await browser.newPage({ viewport: { width: 1280, height: 900 } });
  page.setDefaultTimeout(180_000);
  page.on("pageerror", (error) => faultsSeen.push(error.message));
  page.on("console", (line) => line.text().includes("Content Security Policy") && faultsSeen.push(line.text()));
  page.on("request", (request) => new URL(request.url()).host !== new URL(url).host && faultsSeen.push(request.url()));
  await page.goto(url);
  return page;
}
async function shoot(page, name) {
  await page.screenshot({ path: join(shots, `${name}.png`), fullPage: true });
  await page.emulateMedia({ colorScheme: "dark" });
  await page.screenshot({ path: join(shots, `${name}-dark.png`), fullPage: true });
  await page.setViewportSize({ width: 390, height: 800 });
  await page.waitForTimeout(1500);
  await page.screenshot({ path: join(shots, `${name}-phone.png`), fullPage: true });
  assert.ok(await page.evaluate(() => document.documentElement.scrollWidth <= innerWidth), `${name} overflows a phone`);
}

const stranger = await open(traderUrl.split("#")[0]);
await stranger.getByText("needs the daemon's token").waitFor();
await stranger.close();

const trader = await open(traderUrl);
trader.on("dialog", (dialog) => dialog.accept());
async function order(side, size, limit, retrySlots) {
  await trader.getByLabel(side, { exact: true }).check();
  for (const [name, value] of Object.entries({ size, limit, retry_slots: retrySlots })) await trader.fill(`[name=${name}]`, value);
  await trader.click("#send");
}
const row = (text) => trader.locator("#blotter tr", { hasText: text });
await order("Buy", "250", "101.255", "0");
await trader.getByText("too many decimals").waitFor();
await order("Buy", "250", "101.25", "60");
await row(/buy 250 ACME.*filled.*proved/).waitFor();
await trader.locator("#balances tr", { hasText: "ACME10,250" }).waitFor();
await order("Sell", "40", "200", "600");
await row("sell 40").getByText(/try [2-9]/).waitFor();
await order("Buy", "1,5", "101.25", "0");
await trader.getByText("in digits alone").waitFor();

// Orders from another program push it out of the latest 50. Each is called back, unless its slot is frozen.
const [api, pass] = traderUrl.split("#");
const post = (path, body) => fetch(`${api}v1/${path}`, { method: "POST", headers: { authorization: `Bearer ${pass}` }, body: JSON.stringify(body) });
for (let nth = 1; nth <= 55; nth++) {
  await post("orders", { id: `other-${nth}`, side: "sell", size: 100 + nth, symbol: "ACME", limit: "300" });
  await post(`orders/other-${nth}/stop`, {});
}
await row(/unfilled.*cancelled/).first().waitFor();
await trader.reload();
await trader.setViewportSize({ width: 390, height: 800 });
const stop = (text) => trader.locator("#working li", { hasText: text }).getByRole("button");
assert.ok((await stop("sell 40").boundingBox()).y < 750, "a phone does not show the working order");
await trader.screenshot({ path: join(shots, "working-phone.png") });
// The press lasts over several tries.
await stop("sell 40").click({ delay: 2500 });
await row(/sell 40 ACME.*unfilled/).waitFor();
await trader.setViewportSize({ width: 1280, height: 900 });
await order("Sell", "40", "200", "600");
await trader.locator("#working li", { hasText: "same terms" }).waitFor();
await stop("sell 40").click({ delay: 100 });
await trader.locator("#answer", { hasText: "unfilled: it was cancelled" }).waitFor();
await order("Sell", "1200", "98", "60");
await row(/sell 1,200 ACME.*filled.*proved/).waitFor();
assert.ok(!trader.url().includes("#"), "the token is still in the address bar");
await trader.reload();
await row(/sell 1,200 ACME.*filled/).waitFor();
await trader.locator("#traffic circle").first().waitFor();
await shoot(trader, "trader");
await trader.close();

const page = await open(consoleUrl);
async function download(text, name) {
  const [file] = await Promise.all([page.waitForEvent("download"), page.getByText(text).first().click()]);
  await file.saveAs(join(shots, name));
  return join(shots, name);
}
await page.locator("#bonds tr", { hasText: "node3ejected" }).waitFor();
const [evidence, genesis] = [await download("Download the evidence", "evidence"), await download("genesis file", "genesis.json")];
assert.match(execFileSync(program, ["verify", evidence, "--genesis", genesis]).toString(), /node3.*wrong share/);
assert.equal(await page.locator("#slashings article").count(), 1, "only the liar is slashed");
await page.waitForFunction(() => Number(document.querySelector("#figures b").textContent) >= 60);
await shoot(page, "console");

await browser.close();
assert.deepEqual(faultsSeen, []);
console.log(`Both pages work. The screenshots are in ${shots}.`);
process.exit(0);

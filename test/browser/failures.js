// Checks that the dashboard tells the truth about a failing cluster: node failures.js CHROMIUM URL CASE
// The URL is the leader's. The cluster has two feed servers, and a steady 300 heartbeats a second.
// For each fault the script prints "ACTION TARGET", and waits for a line on its input.

import assert from "node:assert/strict";
import { createInterface } from "node:readline";
import { args, locate, page, run, screenshot, sees, url } from "./page.js";

const [name] = args;
const self = new URL(url).host;
const input = createInterface({ input: process.stdin });
const replies = input[Symbol.asyncIterator]();

/** @type {(action: "kill" | "start" | "pause" | "resume", target: string) => Promise<void>} */
async function inject(action, target) {
  console.log(action, target);
  await replies.next();
}

/** @type {(table: string, hasText: string) => Promise<string[]>} */
const addresses = (table, hasText) => page.locator(`${table} tr`, { hasText }).getByText(/^127\.0\.0\.1:\d+$/).allInnerTexts();

/** @param {string} selector */
const count = (selector) => page.locator(selector).count();

async function seesHealthy() {
  await sees("#health", /^healthy$/);
  await sees("#rate", /^[1-9]/);
  await sees("#bytes", /B$/);
}

async function seesNoFigures() {
  await Promise.all(["#regions", "#bytes", "#rate", "#p99", "#index", "#lag"].map((tile) => sees(tile, /^–$/)));
  assert.equal(await count(".good"), 0);
  assert.equal(await count(".bars"), 0);
  assert.doesNotMatch(await page.innerText(".tiles"), /\d (keys|gaps|stores|subscribers)|backlog/);
  assert.doesNotMatch(await page.innerText("#feeds"), /No feed server is listed| ms/);
}

async function seesABreakInTheCharts() {
  await seesHealthy();
  await screenshot(`${name}, after`);
  assert.ok((await count("#rate-chart .trace")) >= 2);
  assert.ok((await count("#p99-chart .trace")) >= 2);
}

/** @type {(fault: "kill" | "pause", repair: "start" | "resume") => Promise<void>} */
async function losesItsReplica(fault, repair) {
  await inject(fault, self);
  await sees("#health", "unreachable");
  await screenshot(name);
  await seesNoFigures();
  assert.doesNotMatch(await page.innerText("#replicas"), /leader|follower/);
  await inject(repair, self);
  await seesABreakInTheCharts();
}

/** @type {Record<string, () => Promise<void>>} */
const cases = {
  "killed replica": () => losesItsReplica("kill", "start"),
  "frozen replica": () => losesItsReplica("pause", "resume"),

  async "no leader"() {
    const followers = await addresses("#replicas", "follower");
    await locate("a");
    await sees("#lookup-result", "Region");
    await Promise.all(followers.map((follower) => inject("kill", follower)));
    await sees("#health", "no leader");
    await page.locator("#lookup-result:empty").waitFor({ state: "attached" });
    await screenshot(name);
    await seesNoFigures();
    await Promise.all(followers.map((follower) => inject("start", follower)));
    await seesABreakInTheCharts();
  },

  async "frozen stores"() {
    await inject("pause", "store_host");
    await sees("#health", "degraded");
    await sees("#problems", "No store has reported");
    await sees("#problems", "is silent, so feeds on its keys are");
    assert.doesNotMatch(await page.innerText("#problems"), /Feed server/);
    await sees("#rate", /^0$/);
    await screenshot(name);
    await inject("resume", "store_host");
    await seesHealthy();
  },

  async "frozen relay"() {
    await sees("#feeds", " to ");
    const [relay] = await addresses("#feeds", " to ");
    // The first figure can be of a second in which the stores had only begun to report.
    await sees("#rate", /^(2[89]|3[01])\d$/);
    await inject("pause", relay);
    // The page shows each of these answers before it asks for the next.
    const nextRate = async () => {
      await page.waitForRequest("**/overview");
      return Number((await page.innerText("#rate")).replace(",", ""));
    };
    const rates = [await nextRate(), await nextRate(), await nextRate()];
    await screenshot(name);
    assert.ok(Math.min(...rates) > 200, `rates of ${rates.join(", ")}`);
    await sees("#lag", / ms$/);
    await sees("#health", "degraded");
    await sees("#problems", relay);
    await inject("resume", relay);
    await seesHealthy();
  },

  async "frozen feed servers"() {
    await inject("pause", "feed");
    await sees("#health", "degraded");
    await sees("#lag", /^–$/);
    await screenshot(name);
    // Their registrations expire after 30 s.
    await sees("#feeds tr:nth-child(2)", "missing");
    await sees("#problems", "quarry dismiss 127.0.0.1:");
    await sees("#health", "degraded");
    await screenshot(`${name}, later`);
    await inject("resume", "feed");
    await seesHealthy();
  },

  async "slow lookup"() {
    /** Looks up the first key, and returns the request, held back. */
    const hold = async () => {
      /** @type {(route: import("playwright-core").Route) => void} */
      let caught;
      /** @type {Promise<import("playwright-core").Route>} */
      const held = new Promise((resolve) => (caught = resolve));
      await page.route("**/v1/lookup", (route) => caught(route), { times: 1 });
      await locate("0x00");
      return held;
    };
    /** @param {Promise<void>} release */
    const shownAfter = async (release) => {
      await release;
      await page.waitForResponse("**/overview");
      await page.waitForResponse("**/overview");
      return (await page.innerText("#lookup-result")) + (await page.innerText("#lookup .problem"));
    };

    let slow = await hold();
    await locate("0xffff");
    await sees("#lookup-result", "(end)");
    assert.match(await shownAfter(slow.continue()), /\(end\)/);

    slow = await hold();
    await page.fill("#lookup-key", "typed, and not yet sent");
    assert.equal(await shownAfter(slow.continue()), "");

    slow = await hold();
    await locate("0xffff");
    await sees("#lookup-result", "(end)");
    assert.doesNotMatch(await shownAfter(slow.fulfill({ status: 503, json: { message: "too late" } })), /too late/);

    await page.fill("#lookup-key", "another");
    assert.equal(await page.innerText("#lookup-result"), "");
  },
};

await run(async () => {
  await seesHealthy();
  await cases[name]();
}).finally(() => input.close());

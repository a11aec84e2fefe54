// Checks the dashboard's figures against a known map: node truth.js CHROMIUM URL REMOVED_REPLICAS_URL
// Store 1 leads 1,015 MiB and store 3 leads 5 MiB. Store 2 has a copy of both, and store 4 holds nothing.

import assert from "node:assert/strict";
import { args, locate, page, run, sees } from "./page.js";

await run(async () => {
  await sees("#balance-note", "The largest, store 2, holds 2.00 times the mean");
  await locate("'a'");
  await sees("#lookup-result", "1,015 MiB");
  assert.equal(await page.innerText("#lookup-result dd:last-child"), "a");

  // The page's clock stands still in between, so nothing that it sees can come from a slower poll.
  await page.clock.install();
  await page.goto(`${page.url().split("#")[0]}?again#store=2&key=a`);
  await sees("#store-facts", "in 2 regions");
  await page.clock.pauseAt(Date.now() + 60_000);
  await page.route("**/overview", async (route) => route.fulfill({ json: { ...(await (await route.fetch()).json()), leader: null } }));
  /** @type {(selector: string, hasText: string) => Promise<void>} */
  const runsUntil = async (selector, hasText) => {
    await page.clock.runFor(100);
    if ((await page.locator(selector, { hasText }).count()) === 0) await runsUntil(selector, hasText);
  };
  await runsUntil("#health", "no leader");
  await sees("#lookup .problem", "there is no leader");
  await page.unrouteAll({ behavior: "wait" });
  await runsUntil("#leader", "leads");
  await sees("#store-facts", "in 2 regions");
  await sees("#lookup-result", "1,015 MiB");

  await sees("#keyspace-note", "in 2 regions");
  await page.route("**/v1/cut", () => {});
  const steps = () => page.evaluate(() => history.length);
  const before = await steps();
  await page.dblclick("#keyspace-chart", { position: { x: 200, y: 50 } });
  assert.equal(await steps(), before + 1);
  assert.equal(await page.locator("#keyspace-chart .bars").count(), 0);

  await page.clock.resume();
  await page.goto(args[0]);
  await sees("#health", "this replica has been removed");
});

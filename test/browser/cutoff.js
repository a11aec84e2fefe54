// Checks both sides of a cut: node cutoff.js CHROMIUM URL LEADER VICTIM VICTIMS_URL
// The victim is cut off from the other replicas, but its dashboard can still ask them.

import assert from "node:assert/strict";
import { args, page, run, screenshot, sees } from "./page.js";

const [leader, victim, victimsURL] = args;

async function seesTheCut() {
  await sees("#problems", `Replica ${victim} is cut off`);
  await sees("#health", "degraded");
  await sees("#leader", `${leader} leads`);
  assert.match(await page.locator("#replicas tr", { hasText: victim }).innerText(), /cut off/);
}

await run(async () => {
  await seesTheCut();
  await page.goto(victimsURL);
  await seesTheCut();
  await sees("#keyspace .problem", /leader|majority/);
  await screenshot("cut off");
  assert.equal(await page.locator(".bars").count(), 0);
});

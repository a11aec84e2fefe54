// Drives the dashboard in headless Chromium: node dashboard.js CHROMIUM URL
// The cluster must be under load, with a gap, and a region that starts at the key below.

import assert from "node:assert/strict";
import { locate, page, run, sees, url } from "./page.js";

const markup = `<img src=x onerror="document.title='ran'">`;

/** @type {string[]} */
const problems = [];
page.on("console", (message) => message.type() === "error" && problems.push(message.text()));
page.on("request", (request) => request.url().startsWith(url) || problems.push(`fetched ${request.url()}`));

await run(async () => {
  await sees("#problems", "gap");
  await sees("#replicas", "leader");
  assert.equal(await page.locator("#replicas tr").count(), 3);
  await sees("#rate", /^[1-9]/);
  await sees("#p99", / m?s$/);
  await sees("#index", "ready");
  await sees("#balance-note", "times the mean");
  await sees("#feeds", "127.0.0.1:");

  await sees("#keyspace-start", "(start)");
  await page.click("#keyspace-chart");
  await sees("#keyspace-start", /^(?!\(start\))/);
  await page.click("#zoom-reset");
  await sees("#keyspace-start", "(start)");

  await locate("0xzz");
  await sees("#lookup .problem", "hex digits");
  for (const key of [markup, `0X${Buffer.from(markup).toString("hex").toUpperCase()}`]) {
    await locate(key);
    await sees("#lookup-result", markup);
  }
  assert.equal(await page.locator("main img").count(), 0);
  assert.equal(await page.title(), "Quarry");
  assert.deepEqual(problems, []);
});

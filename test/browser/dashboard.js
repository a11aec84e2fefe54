// Drives the dashboard in headless Chromium: node dashboard.js CHROMIUM URL
// The cluster must be under load, with a region that starts at the key below.

import assert from "node:assert/strict";
import { chromium } from "playwright-core";

const markup = `<img src=x onerror="document.title='ran'">`;
const [executablePath, url] = process.argv.slice(2);

const browser = await chromium.launch({ executablePath });
try {
  const page = await browser.newPage({ viewport: { width: 1280, height: 900 } });
  /** @type {string[]} */
  const problems = [];
  page.on("pageerror", (error) => problems.push(error.message));
  page.on("console", (message) => message.type() === "error" && problems.push(message.text()));
  page.on("request", (request) => request.url().startsWith(url) || problems.push(`fetched ${request.url()}`));
  await page.goto(url);

  /** @type {(selector: string, hasText: string | RegExp) => Promise<void>} */
  const sees = (selector, hasText) => page.locator(selector, { hasText }).first().waitFor();
  /** @type {(key: string) => Promise<void>} */
  const locate = async (key) => {
    await page.fill("#lookup-key", key);
    await page.press("#lookup-key", "Enter");
  };

  await sees("#health", "healthy");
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
} finally {
  await browser.close();
}

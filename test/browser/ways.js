// Checks the dashboard's ways in: node ways.js CHROMIUM URL
// The map has 600 regions on store 2, whose keys are 500 bytes long, and a feed server runs.

import assert from "node:assert/strict";
import { locate, page, run, screenshot, sees } from "./page.js";

const overflowing = () =>
  page.evaluate(() =>
    [document.documentElement, ...document.querySelectorAll("section, td")].filter((box) => box.scrollWidth > box.clientWidth + 1).map((box) => box.outerHTML.slice(0, 200)),
  );
const selected = () => page.evaluate(() => String(getSelection()));
const refreshes = async () => {
  await page.waitForResponse("**/v1/lookup");
  await page.waitForResponse("**/overview");
  await page.waitForResponse("**/overview");
};

await run(async () => {
  await sees("#leader", "leads");
  await sees("#keyspace-note", "600 regions");

  // The keyboard zooms to a region, and the URL keeps the place.
  await page.focus("#keyspace-chart");
  await page.keyboard.press("PageDown");
  await page.keyboard.press("Shift+ArrowRight");
  await page.keyboard.press("Enter");
  await sees("#keyspace-note", /in \d regions\. /);
  await page.keyboard.press("ArrowRight");
  await page.keyboard.press("Enter");
  await sees("#keyspace-note", /^Region \d+/);
  const named = await page.innerText("#keyspace-note");
  await page.reload();
  await sees("#keyspace-note", named.slice(0, 14));

  // A key that is cut has a mark, and is copied whole.
  const start = page.locator("#keyspace-start .key");
  assert.deepEqual(await start.evaluate((key) => [key.scrollWidth > key.clientWidth, getComputedStyle(key).textOverflow]), [true, "ellipsis"]);
  await start.selectText();
  const copied = await selected();
  assert.equal(copied.length, 500);
  await locate(copied);
  await sees("#lookup-result", new RegExp(`^Region${/\d+/.exec(named)},`));

  for (const kept of ["#lookup-result .key", "#replicas td:nth-child(2)"]) {
    /* oxlint-disable no-await-in-loop */
    await page.locator(kept).first().selectText();
    const before = await selected();
    await refreshes();
    assert.ok(before);
    assert.equal(await selected(), before);
  }

  await page.focus("#balance-chart");
  await page.keyboard.press("Home");
  await page.keyboard.press("Enter");
  await sees("#store-facts", "in 600 regions");
  const firstPage = await page.innerText("#store-regions td");
  await page.click("#store-next");
  await sees("#store-regions tr:first-child td:first-child", String(Number(firstPage) + 20));

  for (const width of [1280, 390]) {
    await page.setViewportSize({ width, height: 900 });
    await refreshes();
    await screenshot(`long keys at ${width}`);
    assert.deepEqual(await overflowing(), []);
  }

  await page.focus("#keyspace-chart");
  await page.keyboard.press("Escape");
  await sees("#keyspace-note", /in \d regions\. /);
  await page.goBack();
  await sees("#keyspace-note", /^Region \d+/);
});

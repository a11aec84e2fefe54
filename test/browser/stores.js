// Checks the table of stores, the heat map and the moves: node stores.js CHROMIUM URL
// Of 600 stores, 300 is nearly full, 400 is down, and 500 has a hot key. Region 7 has an order that is never carried out.

import assert from "node:assert/strict";
import { page, run, screenshot, sees } from "./page.js";

/** @type {(row: number, text: RegExp) => Promise<void>} */
const seesRow = (row, text) => sees(`#store-rows tr:nth-child(${row})`, text);

// No age goes by the browser's clock.
await page.clock.setSystemTime(Date.now() + 100 * 3_600_000);

await run(async () => {
  await sees("#order-rows", /^7to cool a storelead from store 8/);
  await sees("#order-rows .number", /^[\d.]{1,4} m?s$/);
  await sees("#plan", "None is running");
  await sees("#heat-note", /500 on store 500, .* is the key t\/00499\/<b>/);

  await sees("#store-counts", "10 of 600, 1 down, 1 nearly full");
  await sees("#store-rows .trouble:nth-child(1)", /^400down/);
  await sees("#store-rows .trouble:nth-child(2)", /^300up, nearly full1%/);
  await sees("#store-rows tr:nth-child(3):not(.trouble)", /^1up/);
  await screenshot("600 stores");
  await page.click("[data-by=load] button");
  await seesRow(1, /^500up/);
  await page.press("[data-by=free] button", "Enter");
  await seesRow(1, /^300up/);
  await page.click("[data-by=free] button");
  await seesRow(1, /^\d+up69%/);
  assert.equal(await page.getAttribute("[data-by=free]", "aria-sort"), "descending");
  await page.click("#store-more");
  await sees("#store-counts", "40 of 600");

  // The darkest cells lead to the hot key. A paler one may lie between them, so the click is for the chart.
  const position = await page.locator("#heat-chart").evaluate((chart) => {
    const whole = chart.getBoundingClientRect();
    const darkest = chart.querySelectorAll(".cells[opacity='1']")[0].getBoundingClientRect();
    return { x: darkest.x + darkest.width / 2 - whole.x, y: darkest.y + darkest.height / 2 - whole.y };
  });
  await page.click("#heat-chart", { position });
  await sees("#heat-start", /^t\/00(49\d|48\d)/);
});

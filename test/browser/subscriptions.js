// The page with 300 named subscriptions, which is more than one answer holds. Nobody reads the last, whose name is markup and whose checkpoint is the oldest.

import assert from "node:assert/strict";
import { page, run, screenshot, sees } from "./page.js";

await run(async () => {
  await sees("#subscription-rows tr.trouble:first-child", /^~<img src=x> & more.*user\/ to user0.*behind$/);
  await sees("#subscription-rows tr:last-child", "292 more");
  await sees("#late", "There are none.");
  await screenshot("subscriptions");
  assert.equal(await page.locator("main img").count(), 0);
});

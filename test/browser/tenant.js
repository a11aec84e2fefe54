// The page for a certificate that is limited to two prefixes. Its folder is in TLS_FOLDER.

import assert from "node:assert/strict";
import { locate, page, run, screenshot, sees } from "./page.js";

await run(async () => {
  await sees("#own-keys", "limited to t/acme/ u/acme/");
  await sees("#keyspace-note", "in 2 regions");
  await sees("#keyspace-start", "t/acme/");
  await locate("t/acme/x");
  await sees("#lookup-result", "t/acme0");
  await page.click("#own-keys a >> nth=1");
  await sees("#keyspace-start", "u/acme/");
  await page.click("#keyspace-note a >> nth=0");
  await sees("#store-regions", "u/acme0");
  await locate("t/globex/");
  await sees("#lookup .problem", "limited to the keys that start with");
  await screenshot("tenant");
  assert.equal(await page.isVisible("#store-table"), false);
  assert.doesNotMatch(await page.content(), /SECRET/);
});

// The dashboard in headless Chromium, for scripts whose first arguments are CHROMIUM URL.
// If SCREENSHOTS names a folder, pictures of the page are saved there. If TLS_FOLDER does, the browser shows its certificate.

import assert from "node:assert/strict";
import { chromium } from "playwright-core";

export const [executablePath, url, ...args] = process.argv.slice(2);

const browser = await chromium.launch({ executablePath });
const folder = process.env.TLS_FOLDER;
const certificate = folder ? { ignoreHTTPSErrors: true, clientCertificates: [{ origin: new URL(url).origin, certPath: `${folder}/tls.crt`, keyPath: `${folder}/tls.key` }] } : {};
export const page = await browser.newPage({ viewport: { width: 1280, height: 900 }, ...certificate });
page.setDefaultTimeout(60_000);

/**
 * Opens the page, runs a test on it, and closes the browser.
 * @param {() => Promise<void>} test
 */
export async function run(test) {
  /** @type {string[]} */
  const errors = [];
  page.on("pageerror", (error) => errors.push(error.message));
  try {
    await page.goto(url);
    await test();
    assert.deepEqual(errors, []);
  } catch (error) {
    console.error(await page.innerText("body"));
    throw error;
  } finally {
    await browser.close();
  }
}

/** @type {(selector: string, hasText: string | RegExp) => Promise<void>} */
export const sees = (selector, hasText) => page.locator(selector, { hasText }).first().waitFor();

/** @param {string} key */
export async function locate(key) {
  await page.fill("#lookup-key", key);
  await page.press("#lookup-key", "Enter");
}

/** @param {string} name */
export async function screenshot(name) {
  if (process.env.SCREENSHOTS) await page.screenshot({ path: `${process.env.SCREENSHOTS}/${name}.png`, fullPage: true });
}

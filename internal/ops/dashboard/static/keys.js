// The one way in which the page writes keys and reads them: text, or hex after 0x, as on the command line.
// Elsewhere a key is base64.

import { element } from "./dom.js";
import { link } from "./place.js";

/** What would be read as something else, or lose spaces when it is copied. */
const misleading = /^0x|\uFFFD|^ | $| {2}|^'.*'$|^\((start|end)\)$/i;

/** @param {string} key */
export function write(key) {
  const raw = Uint8Array.from(atob(key), (c) => c.charCodeAt(0));
  const text = new TextDecoder("utf-8", { ignoreBOM: true }).decode(raw);
  const printable = /^[\p{L}\p{M}\p{N}\p{P}\p{S} ]*$/u.test(text) && !misleading.test(text);
  return printable ? text : `0x${Array.from(raw, (b) => b.toString(16).padStart(2, "0")).join("")}`;
}

/**
 * Reads what write returns, and also a key in the quotes of the command line's tables.
 * @param {string} typed
 */
export function read(typed) {
  if (typed === "(start)") return "";
  if (typed === "(end)") throw new Error("(end) comes after every key, so no region holds it.");
  if (!/^0x/i.test(typed)) return btoa(Array.from(new TextEncoder().encode(typed.replace(/^'(.*)'$/, "$1")), (b) => String.fromCharCode(b)).join(""));
  if (!/^0x([0-9a-f]{2})*$/i.test(typed)) throw new Error("After 0x come pairs of hex digits.");
  return btoa(typed.slice(2).replace(/../g, (pair) => String.fromCharCode(parseInt(pair, 16))));
}

/**
 * A key that is looked up when it is clicked. It holds all of its text, for copying, and the style
 * sheet marks where a long one is cut.
 * @param {string} key
 * @param {string} ifEmpty
 */
function shown(key, ifEmpty) {
  if (!key) return element("code", ifEmpty, "key");
  return Object.assign(link("key", write(key), write(key)), { className: "key", title: write(key) });
}

/** @param {import("./api.js").KeyRange} range */
export const bounds = (range) => [shown(range.start, "(start)"), shown(range.end, "(end)")];

/** @param {import("./api.js").KeyRange} range */
export function span(range) {
  const [start, end] = bounds(range);
  return element("span", [start, " to ", end], "span");
}

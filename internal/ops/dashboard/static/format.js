// Numbers and keys in words. Keys follow the command line: text, or hex after 0x.

/** @param {number | string} n */
export const count = (n) => Math.round(Number(n)).toLocaleString("en-US");

/** @param {number} n */
export const compact = (n) => n.toLocaleString("en-US", { notation: "compact", maximumSignificantDigits: 3 });

/** @param {number} n */
const threeDigits = (n) => n.toLocaleString("en-US", { maximumSignificantDigits: 3 });

/** @param {number} ms */
export const millis = (ms) => (ms < 1000 ? `${threeDigits(ms)} ms` : `${threeDigits(ms / 1000)} s`);

/** @param {number | string} n */
export function bytes(n) {
  const power = Math.floor(Math.log2(Math.max(1, Number(n))) / 10);
  return `${threeDigits(Number(n) / 1024 ** power)} ${["B", "KiB", "MiB", "GiB", "TiB", "PiB", "EiB"][power] ?? "ZiB"}`;
}

/** @param {string} base64 */
export function key(base64) {
  const raw = Uint8Array.from(atob(base64), (c) => c.charCodeAt(0));
  const text = new TextDecoder("utf-8", { ignoreBOM: true }).decode(raw);
  const printable = /^[\p{L}\p{M}\p{N}\p{P}\p{S} ]*$/u.test(text) && !/^0x|\uFFFD/i.test(text);
  return printable ? text : `0x${Array.from(raw, (b) => b.toString(16).padStart(2, "0")).join("")}`;
}

/** @param {import("./api.js").KeyRange} range */
export const bounds = (range) => [key(range.start) || "(start)", key(range.end) || "(end)"];

/**
 * Returns the base64 of a typed key.
 * @param {string} typed
 */
export function parseKey(typed) {
  if (!/^0x/i.test(typed)) return btoa(String.fromCharCode(...new TextEncoder().encode(typed)));
  if (!/^0x([0-9a-f]{2})*$/i.test(typed)) throw new Error("After 0x come pairs of hex digits.");
  return btoa(typed.slice(2).replace(/../g, (pair) => String.fromCharCode(parseInt(pair, 16))));
}

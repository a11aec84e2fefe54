// Numbers in words.

/** @param {number | string} n */
export const count = (n) => Math.round(Number(n)).toLocaleString("en-US");

/** @param {number} n */
export const compact = (n) => n.toLocaleString("en-US", { notation: "compact", maximumSignificantDigits: 3 });

/** @param {number} n It keeps all its digits before the point. */
export const threeDigits = (n) => (n >= 100 ? count(n) : n.toLocaleString("en-US", { maximumSignificantDigits: 3 }));

/** @param {number} ms */
export function millis(ms) {
  if (ms < 1000) return `${threeDigits(ms)} ms`;
  if (ms < 120_000) return `${threeDigits(ms / 1000)} s`;
  return ms < 7_200_000 ? `${threeDigits(ms / 60_000)} min` : `${threeDigits(ms / 3_600_000)} h`;
}

/** @param {number | string} n */
export function bytes(n) {
  const power = Math.floor(Math.log2(Math.max(1, Number(n))) / 10);
  return `${threeDigits(Number(n) / 1024 ** power)} ${["B", "KiB", "MiB", "GiB", "TiB", "PiB", "EiB"][power] ?? "ZiB"}`;
}

/** @type {(n: number | string, noun: string) => string} */
export const plural = (n, noun) => `${count(n)} ${noun}${Number(n) === 1 ? "" : "s"}`;

/** @param {number} share */
export const percent = (share) => `${Math.floor(100 * share)}%`;

// The table of stores. Those in trouble come first, until a column is chosen.

import { byId, element, remark, row, show } from "./dom.js";
import * as format from "./format.js";
import * as place from "./place.js";

/** @typedef {{store: import("./api.js").Store, total: import("./api.js").StoreTotal, load?: import("./api.js").StoreLoad}} Entry */

const firstRows = 10;

/** @type {[string, (entry: Omit<Entry, "total">) => boolean | undefined][]} The worst comes first. */
const states = [
  ["down", ({ store }) => store.down],
  ["nearly full", ({ store }) => Number(store.availableBytes) < Number(store.capacityBytes) / 20],
  ["slow", ({ load }) => load?.slow],
  ["draining", ({ store }) => store.draining],
  ["cordoned", ({ store }) => store.cordoned],
];
const troubles = 3;

/** @param {Omit<Entry, "total">} entry */
export const stateOf = (entry) => [entry.store.down ? [] : "up", states.flatMap(([word, holds]) => (holds(entry) ? word : []))].flat().join(", ");

/** @param {Entry} entry */
const rank = (entry) => [...states.map(([, holds]) => holds(entry)), true].indexOf(true);

/** @type {Record<string, (entry: Entry) => number>} What needs attention is lowest, and what is unknown is NaN. */
const orders = {
  id: ({ store }) => Number(store.id),
  state: rank,
  free: ({ store }) => Number(store.availableBytes) / Number(store.capacityBytes),
  load: ({ load }) => -(load?.rates?.load ?? NaN),
  leads: ({ total }) => -Number(total.leaderRegions),
  holds: ({ total }) => -Number(total.peerBytes),
};

const view = { by: "state", direction: 1, rows: firstRows };
/** @type {Entry[] | undefined} */
let entries;

/** @param {Entry[] | undefined} all Undefined if they are unknown. */
export function showStores(all) {
  entries = all;
  const measure = orders[view.by];
  const sorted = (all ?? []).map((entry) => ({ entry, at: view.direction * measure(entry) })).sort((a, b) => Number(isNaN(a.at)) - Number(isNaN(b.at)) || a.at - b.at || 0);
  const loads = all?.flatMap(({ load }) => load?.rates?.load ?? []) ?? [];
  const scale = { most: loads.reduce((a, b) => Math.max(a, b), 0), mean: loads.reduce((a, b) => a + b, 0) / loads.length };
  const rows = sorted.slice(0, view.rows).map(({ entry }) => storeRow(entry, scale));
  show("store-rows", rows.length > 0 ? rows : row("store-rows", remark(all ? "No store is registered." : "Unknown.", "quiet")));
  const counts = states.flatMap(([word, holds], i) => {
    const count = all?.filter(holds).length;
    return count ? [", ", element("span", `${format.count(count)} ${word}`, i < troubles ? "bad" : "")] : [];
  });
  show("store-counts", all ? [`${format.count(rows.length)} of ${format.count(all.length)}`, ...counts] : "");
  byId("store-more").toggleAttribute("disabled", rows.length === sorted.length);
}

/**
 * @param {number} share
 * @param {string} text
 */
function gauge(share, text) {
  const made = element("span", text, "gauge");
  made.style.setProperty("--share", format.percent(share));
  return made;
}

/**
 * @param {Entry} entry
 * @param {{most: number, mean: number}} scale
 */
function storeRow(entry, { most, mean }) {
  const { store, total } = entry;
  const [free, load] = [orders.free(entry), -orders.load(entry)];
  const made = row(
    "store-rows",
    element("td", place.link("store", store.id, store.id)),
    element("td", stateOf(entry)),
    element("td", isNaN(free) ? "–" : gauge(1 - free, `${format.percent(free)}, ${format.bytes(store.availableBytes)}`)),
    element("td", isNaN(load) ? "–" : load > 0 ? gauge(load / most, `${format.threeDigits(load)}, ${(load / mean).toFixed(2)}× the mean`) : "0"),
    element("td", format.plural(total.leaderRegions, "region"), "number"),
    element("td", format.bytes(total.peerBytes), "number"),
  );
  made.classList.toggle("trouble", rank(entry) < troubles);
  return made;
}

const heads = byId("store-table").querySelectorAll("th");
for (const head of heads) {
  head.addEventListener("click", () => {
    const { by = "", first } = head.dataset;
    Object.assign(view, { by, direction: view.by === by ? -view.direction : 1, rows: firstRows });
    for (const other of heads) other.ariaSort = null;
    head.ariaSort = (first === "most") === view.direction > 0 ? "descending" : "ascending";
    showStores(entries);
  });
}
byId("store-more").addEventListener("click", () => {
  view.rows *= 4;
  showStores(entries);
});

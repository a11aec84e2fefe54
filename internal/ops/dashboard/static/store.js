// One store, and the regions that it holds.

import * as api from "./api.js";
import { byId, element, facts, Panel, remark, row, show } from "./dom.js";
import * as format from "./format.js";
import * as keys from "./keys.js";
import * as place from "./place.js";
import { stateOf } from "./stores.js";

const regionsListed = 20;

/** Where the list starts, and where its next page does. */
let page = { start: "", next: "" };

export const storePanel = new Panel("store", draw, erase);

export async function refreshStore() {
  const id = place.get("store");
  if (id !== null) await storePanel.load(() => ask(id));
}

/** @param {string} id */
async function ask(id) {
  if (!/^[1-9]\d{0,19}$/.test(id)) throw new Error("A store's ID is a number from 1 up.");
  // A limited certificate is told no totals, and its scan has only its own regions.
  const limited = api.ownKeys.length > 0;
  const [store, totals] = await Promise.all([api.store(id), limited ? [] : api.storeTotals()]);
  if (!store) throw new Error("No such store is registered.");
  const total = totals.find((each) => each.store === id);
  const held = limited ? Infinity : Number(total?.peerRegions ?? 0);
  const listed = held > 0 ? await api.scan({ start: page.start, end: "" }, Math.min(held, regionsListed), id) : { regions: [], next: "" };
  return { store, total, regions: listed.regions, next: listed.regions.length < held ? listed.next : "" };
}

/** @param {Awaited<ReturnType<typeof ask>>} answer */
function draw({ store, total, regions, next }) {
  page.next = next;
  byId("store-next").toggleAttribute("disabled", !next);
  show("store-facts", facts({
    Address: store.address,
    State: stateOf({ store }),
    Labels: Object.entries(store.labels).map((label) => label.join("=")).join(", ") || "none",
    Heard: new Date(Number(store.heardMillis)).toLocaleString(),
    ...(api.ownKeys.length === 0 && {
      Leads: `${format.bytes(total?.leaderBytes ?? 0)} in ${format.plural(total?.leaderRegions ?? 0, "region")}`,
      Holds: `${format.bytes(total?.peerBytes ?? 0)} in ${format.plural(total?.peerRegions ?? 0, "region")}`,
    }),
  }));
  const rows = regions.map((region) => row(
    "store-regions",
    element("td", region.id),
    ...keys.bounds(region.range).map((bound) => element("td", bound)),
    element("td", region.leader === store.id ? "leader" : "peer"),
    element("td", format.bytes(region.bytes), "number"),
  ));
  show("store-regions", rows.length > 0 ? rows : row("store-regions", remark("No more regions.", "quiet")));
}

function erase() {
  for (const id of ["store-facts", "store-regions"]) show(id, "");
  byId("store-next").toggleAttribute("disabled", true);
}

byId("store-next").addEventListener("click", () => {
  page.start = page.next;
  void refreshStore();
});
byId("store-close").addEventListener("click", () => {
  place.go({ store: null });
  byId("balance-chart").focus();
});
place.watch(["store"], (asked) => {
  const id = place.get("store");
  page = { start: "", next: "" };
  storePanel.clear();
  byId("store").hidden = id === null;
  show("store-title", `Store ${id}`);
  void refreshStore().then(() => asked && byId("store").focus());
});

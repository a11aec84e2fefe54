// How evenly the stores share the data.

import * as api from "./api.js";
import { Chart } from "./chart.js";
import { Chooser } from "./chooser.js";
import { Panel, show } from "./dom.js";
import * as format from "./format.js";
import * as place from "./place.js";
import { showStores } from "./stores.js";

/** @type {Chooser<{from: number, to: number, value: number, total: api.StoreTotal}>} */
const chooser = new Chooser("balance-chart", { several: false, onChange: describe, onOpen: ([bar]) => place.go({ store: bar.total.store }) });
/** @type {() => import("./dom.js").Content[]} */
let summary = () => [];

export const balance = new Panel("balance", draw, erase);

export const refreshBalance = () => balance.load(() => Promise.all([api.stores(), api.storeTotals(), api.load(0).catch(() => undefined)]));

/** @param {[api.Store[], api.StoreTotal[], api.Load | undefined]} answers A store that holds nothing has no total. */
function draw([stores, held, load]) {
  const none = { leaderBytes: "0", leaderKeys: "0", leaderRegions: "0", peerBytes: "0", peerRegions: "0" };
  const totalOf = new Map(held.map((total) => [total.store, total]));
  const loadOf = new Map(load?.stores.map((each) => [each.store, each]));
  const entries = stores.map((store) => ({ store, total: totalOf.get(store.id) ?? { store: store.id, ...none }, load: loadOf.get(store.id) }));
  showStores(entries);

  const totals = [...new Set([...entries.map((entry) => entry.total), ...held])].sort((a, b) => Number(b.peerBytes) - Number(a.peerBytes));
  const sizes = totals.map((total) => Number(total.peerBytes));
  const all = sizes.reduce((a, b) => a + b, 0);
  show("bytes", format.bytes(totals.reduce((bytes, total) => bytes + Number(total.leaderBytes), 0)));
  show("keys", `${format.count(totals.reduce((keys, total) => keys + Number(total.leaderKeys), 0))} keys`);

  const chart = new Chart("balance-chart", { max: Math.max(2, sizes[0] ?? 0), label: format.bytes, base: 1024 });
  chooser.chart = chart;
  chooser.bars = sizes.map((value, i) => ({ from: i / sizes.length, to: (i + 1) / sizes.length, value, total: totals[i] }));
  chart.bars(chooser.bars);
  summary = () => ["No store holds any data."];
  if (all > 0) {
    const mean = all / sizes.length;
    chart.mark(mean, "mean", `mean ${format.bytes(mean)}`);
    summary = () => ["The largest, ", place.link("store", totals[0].store, `store ${totals[0].store}`), `, holds ${(sizes[0] / mean).toFixed(2)} times the mean. Click a bar to open its store.`];
  }
  describe();
}

function erase() {
  showStores(undefined);
  chooser.bars = [];
  chooser.chart = undefined;
  summary = () => [];
  show("bytes", "–");
  for (const id of ["keys", "balance-chart", "balance-note"]) show(id, "");
}

function describe() {
  const total = chooser.chosen()[0]?.total;
  show("balance-note", total ? `Store ${total.store} holds ${format.bytes(total.peerBytes)} in ${format.plural(total.peerRegions, "region")}, and leads ${format.bytes(total.leaderBytes)}.` : summary());
}

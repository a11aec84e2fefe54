// How evenly the stores share the data.

import * as api from "./api.js";
import { Chart } from "./chart.js";
import { Chooser } from "./chooser.js";
import { Panel, show } from "./dom.js";
import * as format from "./format.js";
import * as place from "./place.js";

/** @type {Chooser<{from: number, to: number, value: number, total: api.StoreTotal}>} */
const chooser = new Chooser("balance-chart", { several: false, onChange: describe, onOpen: ([bar]) => place.go({ store: bar.total.store }) });
/** @type {() => import("./dom.js").Content[]} */
let summary = () => [];

export const balance = new Panel("balance", draw, erase);

export const refreshBalance = () => balance.load(api.storeTotals);

/** @param {api.StoreTotal[]} answer */
function draw(answer) {
  const totals = answer.sort((a, b) => Number(b.leaderBytes) - Number(a.leaderBytes));
  const sizes = totals.map((total) => Number(total.leaderBytes));
  const all = sizes.reduce((a, b) => a + b, 0);
  show("bytes", format.bytes(all));
  show("keys", `${format.count(totals.reduce((keys, total) => keys + Number(total.leaderKeys), 0))} keys`);

  const chart = new Chart("balance-chart", { max: Math.max(2, sizes[0] ?? 0), label: format.bytes, base: 1024 });
  chooser.chart = chart;
  chooser.bars = sizes.map((value, i) => ({ from: i / sizes.length, to: (i + 1) / sizes.length, value, total: totals[i] }));
  chart.bars(chooser.bars);
  summary = () => ["No store holds any data."];
  if (all > 0) {
    const mean = all / sizes.length;
    chart.mark(mean, "mean", `mean ${format.bytes(mean)}`);
    summary = () => ["The largest, ", place.link("store", totals[0].store, `store ${totals[0].store}`), `, leads ${(sizes[0] / mean).toFixed(2)} times the mean. Click a bar to open its store.`];
  }
  describe();
}

function erase() {
  chooser.bars = [];
  chooser.chart = undefined;
  summary = () => [];
  show("bytes", "–");
  for (const id of ["keys", "balance-chart", "balance-note"]) show(id, "");
}

function describe() {
  const total = chooser.chosen()[0]?.total;
  show("balance-note", total ? `Store ${total.store} leads ${format.bytes(total.leaderBytes)} in ${format.plural(total.leaderRegions, "region")}.` : summary());
}

// How evenly the stores share the data.

import * as api from "./api.js";
import { Chart } from "./chart.js";
import { byId, Panel, show } from "./dom.js";
import * as format from "./format.js";

/** @type {api.StoreTotal[]} */
let totals = [];
/** @type {Chart | undefined} */
let chart;
let summary = "";
/** The index of the store under the pointer. */
let pointed = -1;

export const balance = new Panel("balance", draw, erase);

export const refreshBalance = () => balance.load(api.storeTotals);

/** @param {api.StoreTotal[]} answer */
function draw(answer) {
  totals = answer.sort((a, b) => Number(b.leaderBytes) - Number(a.leaderBytes));
  const sizes = totals.map((total) => Number(total.leaderBytes));
  const all = sizes.reduce((a, b) => a + b, 0);
  show("bytes", format.bytes(all));
  show("keys", `${format.count(totals.reduce((keys, total) => keys + Number(total.leaderKeys), 0))} keys`);

  chart = new Chart("balance-chart", { max: Math.max(2, sizes[0] ?? 0), label: format.bytes, base: 1024 });
  chart.bars(sizes.map((value, i) => ({ from: i / sizes.length, to: (i + 1) / sizes.length, value })));
  summary = "No store holds any data.";
  if (all > 0) {
    const mean = all / sizes.length;
    chart.mark(mean, "mean", `mean ${format.bytes(mean)}`);
    summary = `The largest, store ${totals[0].store}, leads ${(sizes[0] / mean).toFixed(2)} times the mean.`;
  }
  describe();
}

function erase() {
  totals = [];
  chart = undefined;
  summary = "";
  show("bytes", "–");
  for (const id of ["keys", "balance-chart", "balance-note"]) show(id, "");
}

function describe() {
  const total = totals[pointed];
  if (total) {
    chart?.choose(pointed / totals.length, (pointed + 1) / totals.length);
    show("balance-note", `Store ${total.store} leads ${format.bytes(total.leaderBytes)} in ${format.count(total.leaderRegions)} regions.`);
  } else {
    chart?.choose(0, 0);
    show("balance-note", summary);
  }
}

byId("balance-chart").addEventListener("pointermove", (event) => {
  pointed = Math.floor((chart?.positionOf(event) ?? -1) * totals.length);
  describe();
});
byId("balance-chart").addEventListener("pointerleave", () => {
  pointed = -1;
  describe();
});

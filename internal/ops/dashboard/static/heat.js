// The load across the keys over the last minutes, and the hottest regions now. It shares the keyspace's zoom.

import * as api from "./api.js";
import { Chart } from "./chart.js";
import { Chooser } from "./chooser.js";
import { Panel, show } from "./dom.js";
import * as format from "./format.js";
import * as keys from "./keys.js";
import { zoomedRange, zoomTo } from "./keyspace.js";
import * as place from "./place.js";

const partsDrawn = 128;
const momentMinutes = 1 / 6;

/** @type {Chooser<{from: number, to: number, range: api.KeyRange, loads: number[]}>} */
const chooser = new Chooser("heat-chart", {
  several: true,
  onChange: describe,
  onOpen: (chosen) => chosen.length < chooser.bars.length && zoomTo(rangeOf(chosen)),
});
/** @type {() => import("./dom.js").Content[]} */
let summary = () => [];

export const heat = new Panel("heat", draw, erase);

export const refreshHeat = () => heat.load(() => Promise.all([api.heat(zoomedRange(), partsDrawn), api.load(1)]));

/** @param {{range: api.KeyRange}[]} chosen */
const rangeOf = (chosen) => ({ start: chosen[0].range.start, end: chosen[chosen.length - 1].range.end });

/** @param {[api.Heat, api.Load]} answers */
function draw([{ starts, moments }, { regions: [hottest] }]) {
  if (chooser.dragging) return;
  const { end } = zoomedRange();
  chooser.bars = starts.map((start, i) => ({
    from: i / starts.length,
    to: (i + 1) / starts.length,
    range: { start, end: starts[i + 1] ?? end },
    loads: moments.map((moment) => moment.loads[i]),
  }));
  // The newest lies on the axis, unless stores have stopped reporting.
  const ages = moments.map((moment) => Number(moment.ageMillis) / 60_000);
  const lead = (ages.at(-1) ?? 0) % momentMinutes;
  const most = Math.max(0, ...moments.flatMap((moment) => moment.loads));
  chooser.chart = new Chart("heat-chart", { max: Math.min(10, Math.max(2, (ages[0] ?? 0) + momentMinutes)), label: (minutes) => (minutes ? `−${minutes} min` : "now") });
  chooser.chart.cells(
    chooser.bars.flatMap(({ from, to, loads }) => loads.map((load, i) => ({ from, to, value: ages[i] - lead, strength: Math.sqrt(load / most) }))),
    momentMinutes,
  );
  const bounds = keys.bounds(zoomedRange());
  show("heat-start", bounds[0]);
  show("heat-end", bounds[1]);
  summary = () => (most > 0 ? [`Full colour is a load of ${format.count(most)}. `, ...(hottest ? name(hottest) : [])] : ["No store has reported any load on these keys."]);
  describe();
}

/** @param {api.HotRegion} region */
function name({ id, store, rates, hotKey, hotKeyLoad }) {
  const key = hotKeyLoad > 0 ? [`, of which ${format.percent(hotKeyLoad / rates.load)} is the key `, keys.bounds({ start: hotKey, end: "" })[0]] : ["."];
  return [`The hottest region of ${api.ownKeys.length > 0 ? "yours" : "all"}, ${id} on `, place.link("store", store, `store ${store}`), `, has ${format.count(rates.load)}`, ...key];
}

function erase() {
  chooser.bars = [];
  chooser.chart = undefined;
  summary = () => [];
  for (const id of ["heat-chart", "heat-start", "heat-end", "heat-note"]) show(id, "");
}

function describe() {
  const chosen = chooser.chosen();
  const loads = chosen[0]?.loads.map((_, i) => chosen.reduce((sum, bar) => sum + bar.loads[i], 0));
  show("heat-note", loads ? [`A load of ${format.count(loads.at(-1) ?? 0)} when last reported, and ${format.count(Math.max(0, ...loads))} at most: `, keys.span(rangeOf(chosen))] : summary());
}

place.watch(["from", "to"], () => {
  chooser.forget();
  heat.clear();
  void refreshHeat();
});

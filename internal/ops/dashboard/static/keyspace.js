// The picture of bytes across the keyspace. It is one Cut of the size index, so it costs the same
// at any number of regions. Zoomed in far enough, each bar is a region.

import * as api from "./api.js";
import { Chart } from "./chart.js";
import { Chooser } from "./chooser.js";
import { byId, Panel, show } from "./dom.js";
import * as format from "./format.js";
import * as keys from "./keys.js";
import * as place from "./place.js";

const partsDrawn = 256;

/** @typedef {api.Part & {region?: api.Region}} Part */
/** @typedef {{from: number, to: number, value: number, part: Part}} Bar */
/** @typedef {{from: string | null, to: string | null}} Zoom */

/** @type {Chooser<Bar>} */
const chooser = new Chooser("keyspace-chart", { several: true, onChange: describe, onOpen: zoomIn });

export const keyspace = new Panel("keyspace", draw, erase);

const isZoomed = () => Boolean(place.get("from") || place.get("to"));

export const zoomedRange = () => (!isZoomed() && api.ownKeys[0]) || { start: keys.read(place.get("from") ?? ""), end: keys.read(place.get("to") ?? "") };

export const refreshKeyspace = () => keyspace.load(() => partsOf(zoomedRange()));

/**
 * @param {api.KeyRange} range
 * @returns {Promise<Part[]>}
 */
async function partsOf(range) {
  const parts = await api.cut(range, partsDrawn);
  // Regions that are empty can all fall in one part, which no zoom would then divide.
  if (sum(parts, "regions") > partsDrawn && parts.length > 1) return parts;
  const { regions, next } = await api.scan(range, partsDrawn);
  const named = regions.map((region) => ({ range: region.range, bytes: region.bytes, regions: "1", region }));
  /** @param {"bytes" | "regions"} field */
  const rest = (field) => String(Math.max(0, sum(parts, field) - sum(named, field)));
  return next && rest("regions") !== "0" ? [...named, { range: { start: next, end: range.end }, bytes: rest("bytes"), regions: rest("regions") }] : named;
}

/** @param {Part[]} parts */
function draw(parts) {
  if (chooser.dragging) return;
  const regions = sum(parts, "regions") || 1;
  let before = 0;
  chooser.bars = parts.map((part) => ({
    from: before / regions,
    to: (before += Number(part.regions)) / regions,
    value: Number(part.bytes) / (Number(part.regions) || 1),
    part,
  }));
  chooser.chart = new Chart("keyspace-chart", { max: Math.max(2, ...chooser.bars.map((bar) => bar.value)), label: format.bytes, base: 1024 });
  chooser.chart.bars(chooser.bars);
  const [start, end] = keys.bounds(zoomedRange());
  show("keyspace-start", start);
  show("keyspace-end", end);
  describe();
}

function erase() {
  chooser.bars = [];
  chooser.chart = undefined;
  for (const id of ["keyspace-chart", "keyspace-start", "keyspace-end", "keyspace-note"]) show(id, "");
}

/**
 * @param {api.Part[]} parts
 * @param {"bytes" | "regions"} field
 */
function sum(parts, field) {
  return parts.reduce((total, part) => total + Number(part[field]), 0);
}

/** @param {Bar[]} chosen */
const rangeOf = (chosen) => ({ start: chosen[0].part.range.start, end: chosen[chosen.length - 1].part.range.end });

function describe() {
  if (!chooser.chart) return;
  const chosen = chooser.chosen();
  const parts = (chosen.length > 0 ? chosen : chooser.bars).map((bar) => bar.part);
  const { region } = parts.length === 1 ? parts[0] : {};
  const size = `${format.bytes(sum(parts, "bytes"))} in ${format.plural(sum(parts, "regions"), "region")}`;
  if (region) show("keyspace-note", [`Region ${region.id}, ${format.bytes(region.bytes)}, led by `, place.link("store", region.leader, `store ${region.leader}`), ": ", keys.span(region.range)]);
  else if (chosen.length > 0) show("keyspace-note", [`${size}: `, keys.span(rangeOf(chosen))]);
  else show("keyspace-note", parts.length > 0 ? `${size}. Click, drag, or use the arrow keys and Enter to zoom in.` : "No region has these keys.");
}

/** @returns {Zoom[]} The zooms that led to this one, the last one last. */
const outerZooms = () => history.state?.outerZooms ?? [];

/** @param {Bar[]} chosen */
function zoomIn(chosen) {
  if (chosen.length < chooser.bars.length) zoomTo(rangeOf(chosen));
}

/** @param {api.KeyRange} range */
export function zoomTo({ start, end }) {
  const outer = { from: place.get("from"), to: place.get("to") };
  place.go({ from: keys.write(start) || null, to: keys.write(end) || null }, { outerZooms: [...outerZooms(), outer] });
}

const whole = { from: null, to: null };
const zoomOut = () => place.go(outerZooms().at(-1) ?? whole, { outerZooms: outerZooms().slice(0, -1) });

byId("zoom-out").addEventListener("click", zoomOut);
byId("zoom-reset").addEventListener("click", () => place.go(whole, { outerZooms: [] }));
byId("keyspace-chart").addEventListener("keydown", (event) => event.key === "Escape" && isZoomed() && zoomOut());
place.watch(["from", "to"], () => {
  for (const id of ["zoom-out", "zoom-reset"]) byId(id).toggleAttribute("disabled", !isZoomed());
  chooser.forget();
  // The old bars would zoom again, and pass for the new range.
  keyspace.clear();
  void refreshKeyspace();
});

// The picture of bytes across the keyspace. It is one Cut of the size index, so it costs the same
// at any number of regions.

import * as api from "./api.js";
import { Chart } from "./chart.js";
import { byId, Panel, show } from "./dom.js";
import * as format from "./format.js";

const partsDrawn = 256;

/** @typedef {{from: number, to: number, value: number, part: api.Part}} Bar */

/** The ranges zoomed into, the current one last. @type {api.KeyRange[]} */
const zoom = [];
/** @type {Bar[]} */
let bars = [];
/** @type {Chart | undefined} */
let chart;
/** Where the pointer is, and where it was pressed. @type {{at?: number, pressed?: number}} */
let pointer = {};

export const keyspace = new Panel("keyspace", draw, erase);

const zoomedRange = () => zoom.at(-1) ?? { start: "", end: "" };

export const refreshKeyspace = () => keyspace.load(() => api.cut(zoomedRange(), partsDrawn));

/** @param {api.Part[]} parts */
function draw(parts) {
  if (pointer.pressed !== undefined) return;
  const regions = sum(parts, "regions") || 1;
  let before = 0;
  bars = parts.map((part) => ({
    from: before / regions,
    to: (before += Number(part.regions)) / regions,
    value: Number(part.bytes) / (Number(part.regions) || 1),
    part,
  }));
  chart = new Chart("keyspace-chart", { max: Math.max(2, ...bars.map((bar) => bar.value)), label: format.bytes, base: 1024 });
  chart.bars(bars);
  const [start, end] = format.bounds(zoomedRange());
  show("keyspace-start", start);
  show("keyspace-end", end);
  describe();
}

function erase() {
  bars = [];
  chart = undefined;
  for (const id of ["keyspace-chart", "keyspace-start", "keyspace-end", "keyspace-note"]) show(id, "");
}

/**
 * @param {api.Part[]} parts
 * @param {"bytes" | "regions"} field
 */
function sum(parts, field) {
  return parts.reduce((total, part) => total + Number(part[field]), 0);
}

function chosenBars() {
  const { at, pressed = at } = pointer;
  if (at === undefined || pressed === undefined) return [];
  return bars.filter((bar) => bar.to > Math.min(at, pressed) && bar.from <= Math.max(at, pressed));
}

/** @param {Bar[]} chosen */
const rangeOf = (chosen) => ({ start: chosen[0].part.range.start, end: chosen[chosen.length - 1].part.range.end });

function describe() {
  if (!chart) return;
  const chosen = chosenBars();
  const parts = (chosen.length > 0 ? chosen : bars).map((bar) => bar.part);
  const where = chosen.length > 0 ? `: ${format.bounds(rangeOf(chosen)).join(" .. ")}` : ". Click or drag to zoom in.";
  show("keyspace-note", `${format.bytes(sum(parts, "bytes"))} in ${format.count(sum(parts, "regions"))} regions${where}`);
  chart.choose(chosen[0]?.from ?? 0, chosen.at(-1)?.to ?? 0);
}

/** @param {number} depth */
function zoomTo(depth) {
  zoom.length = depth;
  for (const id of ["zoom-out", "zoom-reset"]) byId(id).toggleAttribute("disabled", depth === 0);
  void refreshKeyspace();
}

const picture = byId("keyspace-chart");
picture.addEventListener("pointerdown", (event) => {
  picture.setPointerCapture(event.pointerId);
  pointer.pressed = pointer.at = chart?.positionOf(event);
});
picture.addEventListener("pointermove", (event) => {
  pointer.at = chart?.positionOf(event);
  describe();
});
picture.addEventListener("pointerup", () => {
  const chosen = chosenBars();
  pointer = {};
  if (chosen.length > 0 && chosen.length < bars.length) zoomTo(zoom.push(rangeOf(chosen)));
});
picture.addEventListener("pointerleave", () => {
  pointer = {};
  describe();
});
byId("zoom-out").addEventListener("click", () => zoomTo(zoom.length - 1));
byId("zoom-reset").addEventListener("click", () => zoomTo(0));

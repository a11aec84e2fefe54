// The rate and the p99 of heartbeats, from the differences between readings of the leader's counters.

import { Chart } from "./chart.js";
import { show } from "./dom.js";
import * as format from "./format.js";

const promiseMillis = 20;
const windowSeconds = 10;
const shownSeconds = 60;

/** @typedef {{time: number, status: import("./api.js").Status}} Reading */

/** The last window's readings, all from one term and with none missed. @type {Reading[]} */
let readings = [];
/** Figures that were not measured are undefined. @type {{time: number, rate?: number, p99?: number}[]} */
let history = [];

/**
 * The p99 between two readings, in milliseconds, interpolated within its bucket.
 * It is undefined if there was no heartbeat.
 * @param {Reading} first
 * @param {Reading} last
 */
function p99(first, last) {
  const buckets = last.status.reportLatency;
  const counts = buckets.map((bucket, i) => Number(bucket.count) - Number(first.status.reportLatency[i].count));
  let rank = 0.99 * counts.reduce((a, b) => a + b, 0);
  let lower = 0;
  for (const [i, count] of counts.entries()) {
    // The last bucket has no upper bound.
    const upper = i === counts.length - 1 ? lower : Number(buckets[i].upperMicros) / 1000;
    if (count > 0 && rank <= count) return lower + ((upper - lower) * rank) / count;
    rank -= count;
    lower = upper;
  }
  return undefined;
}

/** @param {import("./api.js").Leader | null} leader */
export function showHeartbeats(leader) {
  const time = (performance.now() - (leader?.ageMillis ?? 0)) / 1000;
  readings = readings.filter((r) => r.time > time - windowSeconds && r.status.term === leader?.status.term);
  history = history.filter((point) => point.time > time - shownSeconds);
  const previous = readings.at(-1);
  if (leader) readings.push({ time, status: leader.status });
  if (leader && previous) {
    const reading = { time, status: leader.status };
    const rate = (Number(reading.status.reports) - Number(previous.status.reports)) / (time - previous.time);
    history.push({ time, rate, p99: p99(previous, reading) });
    const overWindow = p99(readings[0], reading);
    show("rate", format.count(rate));
    show("p99", overWindow ? format.millis(overWindow) : "–", (overWindow ?? 0) > promiseMillis);
  } else {
    history.push({ time });
    show("rate", "–");
    show("p99", "–", false);
  }
  draw("rate", time, 10, format.compact);
  draw("p99", time, promiseMillis * 1.2, format.millis).mark(promiseMillis, "limit", `promised: under ${promiseMillis} ms`);
}

/**
 * @param {"rate" | "p99"} figure
 * @param {number} now
 * @param {number} least The lowest top of the scale.
 * @param {(value: number) => string} label
 */
function draw(figure, now, least, label) {
  const chart = new Chart(`${figure}-chart`, { max: Math.max(least, ...history.map((point) => point[figure] ?? 0)), label, foot: 20 });
  chart.trace(history.map((point) => ({ at: 1 - (now - point.time) / shownSeconds, value: point[figure] })));
  chart.ends("a minute ago", "now");
  return chart;
}

// The box that finds a key's region.

import * as api from "./api.js";
import { byId, element, Panel, show } from "./dom.js";
import * as format from "./format.js";

/** @param {api.Span} span */
function facts({ region, gap }) {
  const [start, end] = format.bounds(region?.range ?? gap?.range ?? { start: "", end: "" });
  if (!region) return { Region: "none: the key is in a gap", From: start, To: end };
  return {
    Region: `${region.id}, version ${region.epoch.version}, conf_ver ${region.epoch.confVer}`,
    From: start,
    To: end,
    Leader: `store ${region.leader}, of ${region.peers.join(", ")}`,
    Size: `${format.bytes(region.bytes)}, ${format.count(region.keys)} keys`,
    Heard: new Date(Number(region.heardMillis)).toLocaleString(),
  };
}

/** @param {api.Span} span */
function draw(span) {
  byId("lookup-result").replaceChildren(...Object.entries(facts(span)).flatMap(([name, value]) => [element("dt", name), element("dd", value ?? "")]));
}

const panel = new Panel("lookup", draw, () => show("lookup-result", ""));
const input = /** @type {HTMLInputElement} */ (byId("lookup-key"));

// An answer is shown only under the key that it is for.
input.addEventListener("input", () => panel.clear());

/** @param {Event} event */
export function locate(event) {
  event.preventDefault();
  panel.clear();
  void panel.load(() => api.lookup(format.parseKey(input.value)));
}

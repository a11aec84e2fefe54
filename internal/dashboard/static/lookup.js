// The box that finds a key's region.

import * as api from "./api.js";
import { attempt, byId, element } from "./dom.js";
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

/** @param {Event} event */
export function locate(event) {
  event.preventDefault();
  const result = byId("lookup-result");
  result.replaceChildren();
  void attempt("lookup", async () => {
    const typed = /** @type {HTMLInputElement} */ (byId("lookup-key")).value;
    const span = await api.lookup(format.parseKey(typed));
    result.replaceChildren(...Object.entries(facts(span)).flatMap(([name, value]) => [element("dt", name), element("dd", value ?? "")]));
  });
}

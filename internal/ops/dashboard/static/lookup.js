// The box that finds a key's region. Its answer is asked for again for as long as it is shown.

import * as api from "./api.js";
import { byId, facts, Panel, show } from "./dom.js";
import * as format from "./format.js";
import * as keys from "./keys.js";
import * as place from "./place.js";

/** @param {api.Span} span */
function describe({ region, gap }) {
  const [From, To] = keys.bounds(region?.range ?? gap?.range ?? { start: "", end: "" });
  if (!region) return facts({ Region: "none: the key is in a gap", From, To });
  return facts({
    Region: `${region.id}, version ${region.epoch.version}, conf_ver ${region.epoch.confVer}`,
    From,
    To,
    Leader: place.link("store", region.leader, `store ${region.leader}`),
    Peers: region.peers.flatMap((peer) => [", ", place.link("store", peer, peer)]).slice(1),
    Size: `${format.bytes(region.bytes)}, ${format.plural(region.keys, "key")}`,
    Heard: Number(region.heardMillis) ? new Date(Number(region.heardMillis)).toLocaleString() : "unconfirmed",
  });
}

export const lookup = new Panel("lookup", (/** @type {api.Span} */ span) => show("lookup-result", describe(span)), () => show("lookup-result", ""));
const input = /** @type {HTMLInputElement} */ (byId("lookup-key"));

/** An answer is shown only under the key that it is for. */
export async function refreshLookup() {
  if (input.value === place.get("key")) await lookup.load(() => api.lookup(keys.read(input.value)));
}

input.addEventListener("input", () => lookup.clear());
byId("lookup-form").addEventListener("submit", (event) => {
  event.preventDefault();
  place.go({ key: input.value });
});
place.watch(["key"], (asked) => {
  input.value = place.get("key") ?? "";
  lookup.clear();
  void refreshLookup();
  if (asked) input.focus();
});

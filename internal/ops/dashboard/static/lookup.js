// The box that finds a key's region. Its answer is asked for again for as long as it is shown.

import * as api from "./api.js";
import { byId, facts, Panel, show } from "./dom.js";
import * as format from "./format.js";
import * as keys from "./keys.js";
import * as place from "./place.js";

/** @typedef {api.Span & {key: string}} Answer */

/** @param {Answer} answer It names the key, which may differ from what was typed by its quotes. */
function describe({ key, region, gap }) {
  const [asked] = keys.bounds({ start: key, end: "" });
  const [From, To] = keys.bounds(region?.range ?? gap?.range ?? { start: "", end: "" });
  if (!region) return facts({ Region: "none: the key is in a gap", From, To, "Looked up": asked });
  return facts({
    Region: `${region.id}, version ${region.epoch.version}, conf_ver ${region.epoch.confVer}`,
    From,
    To,
    Leader: place.link("store", region.leader, `store ${region.leader}`),
    Peers: region.peers.flatMap((peer) => [", ", place.link("store", peer, peer)]).slice(1),
    Size: `${format.bytes(region.bytes)}, ${format.plural(region.keys, "key")}`,
    Heard: region.heardMillis === "0" ? "not since a restore or forced recovery" : new Date(Number(region.heardMillis)).toLocaleString(),
    "Looked up": asked,
  });
}

export const lookup = new Panel("lookup", (/** @type {Answer} */ answer) => show("lookup-result", describe(answer)), () => show("lookup-result", ""));
const input = /** @type {HTMLInputElement} */ (byId("lookup-key"));

/** An answer is shown only under the key that it is for. */
export const isAsked = () => input.value === place.get("key");

export async function refreshLookup() {
  if (isAsked()) await lookup.load(() => ask(keys.read(input.value)));
}

/** @param {string} key */
const ask = async (key) => ({ ...(await api.lookup(key)), key });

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

import { balance, refreshBalance } from "./balance.js";
import { keyspace, refreshKeyspace } from "./keyspace.js";
import { lookup, refreshLookup } from "./lookup.js";
import { clearOverview, refreshOverview } from "./overview.js";
import { refreshStore, storePanel } from "./store.js";

/**
 * Refreshes a part of the page for ever, one request at a time. While nobody is looking it clears
 * the part instead, so that nobody comes back to old figures.
 * @param {number} pauseMillis
 * @param {() => Promise<void>} refresh
 * @param {() => void} clear
 */
async function poll(pauseMillis, refresh, clear) {
  if (document.hidden) clear();
  else await refresh();
  setTimeout(poll, pauseMillis, pauseMillis, refresh, clear);
}

/** Without a leader the sizes are out of date too, which their own slower polls would find later. */
async function refreshCluster() {
  const outage = await refreshOverview();
  if (outage) for (const panel of [keyspace, balance, storePanel]) panel.clear(`Unknown: ${outage}.`);
  if (outage) lookup.clear();
}

void poll(1000, refreshCluster, clearOverview);
void poll(3000, refreshKeyspace, () => keyspace.clear());
void poll(3000, refreshBalance, () => balance.clear());
void poll(3000, refreshLookup, () => lookup.clear());
void poll(10_000, refreshStore, () => storePanel.clear());

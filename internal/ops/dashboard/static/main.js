import * as api from "./api.js";
import { balance, refreshBalance } from "./balance.js";
import { heat, refreshHeat } from "./heat.js";
import { keyspace, refreshKeyspace } from "./keyspace.js";
import { isAsked, lookup, refreshLookup } from "./lookup.js";
import { moves, refreshMoves } from "./moves.js";
import { clearOverview, refreshOverview } from "./overview.js";
import { refreshStore, storePanel } from "./store.js";
import { refreshSubscriptions, subscriptions } from "./subscribers.js";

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

// The first overview says whether the certificate is limited, so the panels wait for it.
let outage = "connecting";

/** @param {() => Promise<void>} refresh */
const unlessLimited = (refresh) => async () => (api.ownKeys.length > 0 ? undefined : refresh());

/** Without a leader the sizes are out of date too, and with one they are back. Their own slower polls would find that later. */
async function refreshCluster() {
  const before = outage;
  outage = await refreshOverview();
  if (outage) {
    for (const panel of [subscriptions, keyspace, heat, moves, balance, storePanel]) panel.clear(`Unknown: ${outage}.`);
    lookup.clear(isAsked() ? `Unknown: ${outage}.` : "");
  } else if (before) {
    for (const refresh of [refreshSubscriptions, refreshKeyspace, refreshHeat, unlessLimited(refreshMoves), unlessLimited(refreshBalance), refreshLookup, refreshStore]) void refresh();
  }
}

/** @param {() => Promise<void>} refresh */
const unlessOut = (refresh) => async () => (outage ? undefined : refresh());

void poll(1000, refreshCluster, clearOverview);
void poll(5000, unlessOut(refreshSubscriptions), () => subscriptions.clear());
void poll(3000, unlessOut(refreshKeyspace), () => keyspace.clear());
void poll(5000, unlessOut(refreshHeat), () => heat.clear());
void poll(3000, unlessOut(unlessLimited(refreshMoves)), () => moves.clear());
void poll(3000, unlessOut(unlessLimited(refreshBalance)), () => balance.clear());
void poll(3000, unlessOut(refreshLookup), () => lookup.clear());
void poll(10_000, unlessOut(refreshStore), () => storePanel.clear());

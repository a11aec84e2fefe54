import { refreshBalance } from "./balance.js";
import { byId } from "./dom.js";
import { refreshKeyspace } from "./keyspace.js";
import { locate } from "./lookup.js";
import { refreshOverview } from "./overview.js";

/**
 * Refreshes a part of the page for ever, one request at a time, and not while nobody is looking.
 * @param {number} pauseMillis
 * @param {() => Promise<void>} refresh
 */
async function poll(pauseMillis, refresh) {
  if (!document.hidden) await refresh();
  setTimeout(poll, pauseMillis, pauseMillis, refresh);
}

byId("lookup-form").addEventListener("submit", locate);
void poll(1000, refreshOverview);
void poll(3000, refreshKeyspace);
void poll(3000, refreshBalance);

// The replicas and the feed servers.

import * as api from "./api.js";
import { byId, element, remark, row, show } from "./dom.js";
import * as format from "./format.js";
import { showHeartbeats } from "./heartbeats.js";

export async function refreshOverview() {
  const overview = await api.overview().catch(() => undefined);
  const leader = overview?.replicas.find((replica) => replica.state === "leader")?.status;
  const health = !overview ? "this replica is unreachable" : !leader ? "no leader" : overview.healthy ? "healthy" : "degraded";
  show("health", health, !overview?.healthy);
  byId("health").classList.toggle("good", health === "healthy");
  showHeartbeats(leader);
  if (!overview) return;
  if (leader) showMap(leader);
  byId("replicas").replaceChildren(...overview.replicas.map(replicaRow));
  showFeeds(overview.feeds);
}

/** @param {api.Status} status */
function showMap(status) {
  show("cluster", `cluster ${status.clusterId}, term ${status.term}`);
  show("regions", format.count(status.regions));
  show("gaps", `${format.count(status.gaps)} gaps`);
  show("stores", `from ${format.count(status.stores)} stores`);
  show("index", status.indexReady ? "ready" : "building", !status.indexReady);
  show("backlog", `backlog ${format.count(status.indexBacklog)}`);
}

/** @param {api.Replica} replica */
function replicaRow({ id, address, state, trouble, status }) {
  const stateClass = trouble ? "bad" : state === "leader" ? "good" : "";
  const cells = [element("td", String(id || "–")), element("td", address), element("td", state, stateClass)];
  if (trouble || !status) return row(...cells, remark(trouble, "quiet"));
  return row(
    ...cells,
    element("td", format.count(status.applied), "number"),
    element("td", status.indexReady ? "ready" : "building", status.indexReady ? "" : "bad"),
    element("td", format.count(status.indexBacklog), "number"),
  );
}

/** @param {api.Feed[]} feeds */
function showFeeds(feeds) {
  const live = feeds.filter((feed) => !feed.trouble);
  show("lag", live.length > 0 ? format.millis(Math.max(...live.map((feed) => feed.lagMillis))) : "–");
  show("subscribers", `${format.count(live.reduce((sum, feed) => sum + feed.subscribers, 0))} subscribers`);
  byId("feeds").replaceChildren(...(feeds.length > 0 ? feeds.map(feedRow) : [row(remark("No feed server is listed.", "quiet"))]));
}

/** @param {api.Feed} feed */
function feedRow({ address, trouble, subscribers, lagMillis, heldBy }) {
  if (trouble) return row(element("td", address), remark(trouble, "bad"));
  return row(
    element("td", address),
    element("td", format.count(subscribers), "number"),
    element("td", format.millis(lagMillis), "number"),
    element("td", heldBy),
  );
}

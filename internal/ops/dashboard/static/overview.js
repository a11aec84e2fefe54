// The replicas and the feed servers.

import * as api from "./api.js";
import { byId, element, messageOf, remark, row, show } from "./dom.js";
import * as format from "./format.js";
import { showHeartbeats } from "./heartbeats.js";

/** @returns {Promise<string>} Why there are no figures, or nothing if there are. */
export async function refreshOverview() {
  let overview;
  try {
    overview = await api.overview();
  } catch (error) {
    clearOverview();
    showHealth("this replica is unreachable", "bad", [messageOf(error), "The cluster may be working: try another replica's dashboard."]);
    return "this replica is unreachable";
  }
  const { healthy, problems, leader, replicas, feeds } = overview;
  if (!leader) showHealth("no leader", "bad", problems);
  else if (!healthy) showHealth("degraded", "bad", problems);
  // A failed feed server soon drops off the list, and then looks like one that was never started.
  else if (feeds?.length === 0) showHealth("serving, with no feed server", "quiet", []);
  else showHealth("healthy", "good", []);
  showHeartbeats(leader);
  showMap(leader?.status);
  byId("replicas").replaceChildren(...replicas.map(replicaRow));
  showFeeds(feeds);
  return leader ? "" : "there is no leader";
}

export function clearOverview() {
  showHealth("connecting", "quiet", []);
  showHeartbeats(null);
  showMap(undefined);
  byId("replicas").replaceChildren(row(remark("Unknown.", "quiet")));
  showFeeds(null);
}

/**
 * @param {string} verdict
 * @param {"good" | "bad" | "quiet"} tone
 * @param {string[]} problems
 */
function showHealth(verdict, tone, problems) {
  Object.assign(byId("health"), { textContent: verdict, className: `pill ${tone}` });
  byId("problems").replaceChildren(...problems.map((problem) => element("li", problem)));
}

/** @param {api.Status | undefined} status The leader's, if there is one. */
function showMap(status) {
  if (!status) {
    for (const id of ["regions", "index"]) show(id, "–");
    for (const id of ["cluster", "gaps", "stores", "backlog"]) show(id, "");
    return;
  }
  show("cluster", `cluster ${status.clusterId}, term ${status.term}`);
  show("regions", format.count(status.regions));
  show("gaps", `${format.count(status.gaps)} gaps`);
  show("stores", `${format.count(status.stores)} stores registered`);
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

/** @param {api.Feed[] | null} feeds Null if the list could not be read. */
function showFeeds(feeds) {
  const answered = feeds?.filter((feed) => !feed.trouble) ?? [];
  const worst = Math.max(...answered.map((feed) => feed.lagMillis ?? Infinity));
  const subscribers = answered.reduce((sum, feed) => sum + (feed.subscribers ?? 0), 0);
  const partly = answered.length === feeds?.length ? "" : `, on ${answered.length} of ${feeds?.length} servers`;
  show("lag", Number.isFinite(worst) ? format.millis(worst) : "–");
  show("subscribers", answered.length > 0 ? `${format.count(subscribers)} subscribers${partly}` : "");
  const none = feeds ? "No feed server is listed." : "Unknown: the list of feed servers cannot be read.";
  byId("feeds").replaceChildren(...(feeds?.length ? feeds.map(feedRow) : [row(remark(none, "quiet"))]));
}

/** @param {api.Feed} feed */
function feedRow({ address, trouble, shard, subscribers, lagMillis, heldBy }) {
  if (trouble) return row(element("td", address), remark(trouble, "bad"));
  return row(
    element("td", address),
    element("td", shard),
    element("td", format.count(subscribers ?? 0), "number"),
    element("td", lagMillis === null ? "unknown" : format.millis(lagMillis), "number"),
    element("td", heldBy),
  );
}

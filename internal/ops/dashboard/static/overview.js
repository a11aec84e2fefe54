// The replicas and the feed servers.

import * as api from "./api.js";
import { byId, element, messageOf, remark, row, show } from "./dom.js";
import * as format from "./format.js";
import { showHeartbeats } from "./heartbeats.js";
import * as keys from "./keys.js";
import { showLate } from "./subscribers.js";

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
  const { healthy, problems, ownState, leader, replicas, feeds, late } = overview;
  if (ownState === "removed") {
    clearOverview();
    showHealth("this replica has been removed", "bad", ["Try the dashboard of a member."]);
    return "this replica has been removed";
  }
  if (!leader) showHealth("no leader", "bad", problems);
  else if (!healthy) showHealth("degraded", "bad", problems);
  else if (feeds?.length === 0) showHealth("healthy, with no feed server", "good", []);
  else showHealth("healthy", "good", []);
  showOwnKeys();
  showHeartbeats(leader);
  show("leader", leader ? `${leader.address} leads` : "");
  showMap(leader?.status);
  show("replicas", replicas.map(replicaRow));
  showFeeds(feeds);
  showLate(late, feeds);
  return leader ? "" : "there is no leader";
}

/** A limited certificate is told nothing of the stores, and sees one of its ranges at a time. */
function showOwnKeys() {
  document.body.classList.toggle("limited", api.ownKeys.length > 0);
  const links = api.ownKeys.map(({ start, end }) => {
    const zoom = new URLSearchParams({ from: keys.write(start), to: keys.write(end) });
    return Object.assign(element("a", keys.write(start), "key"), { href: `#${zoom}` });
  });
  show("own-keys", links.length > 0 ? ["limited to", ...links.flatMap((link) => [" ", link])] : "");
}

export function clearOverview() {
  showHealth("connecting", "quiet", []);
  showHeartbeats(null);
  show("leader", "");
  showMap(undefined);
  show("replicas", row("replicas", remark("Unknown.", "quiet")));
  showFeeds(null);
  showLate([], null);
}

/**
 * @param {string} verdict
 * @param {"good" | "bad" | "quiet"} tone
 * @param {string[]} problems
 */
function showHealth(verdict, tone, problems) {
  show("health", verdict);
  byId("health").className = `pill ${tone}`;
  // Commands stand between backquotes.
  show("problems", problems.map((problem) => element("li", problem.split("`").map((part, i) => (i % 2 === 1 ? element("code", part) : part)))));
}

/** @param {api.Status | undefined} status The leader's, if there is one. */
function showMap(status) {
  if (!status) {
    for (const id of ["regions", "index"]) show(id, "–", false);
    for (const id of ["cluster", "gaps", "stores", "backlog"]) show(id, "");
    return;
  }
  show("cluster", `cluster ${status.clusterId}, term ${status.term}`);
  show("regions", format.count(status.regions));
  show("gaps", format.plural(status.gaps, "gap"));
  show("stores", `${format.plural(status.stores, "store")} registered`);
  show("index", status.indexReady ? "ready" : "building", !status.indexReady);
  show("backlog", `backlog ${format.count(status.indexBacklog)}`);
}

/** @param {api.Replica} replica */
function replicaRow({ id, address, state, trouble, syncMillis, status }) {
  const stateClass = trouble && !["leader", "follower", "learner"].includes(state) ? "bad" : state === "leader" ? "good" : "";
  const cells = [element("td", String(id || "–")), element("td", address), element("td", state, stateClass)];
  if (!status) return row("replicas", ...cells, remark("No answer.", "quiet"));
  return row(
    "replicas",
    ...cells,
    element("td", format.count(status.applied), "number"),
    element("td", status.indexReady ? "ready" : "building", status.indexReady ? "" : "bad"),
    element("td", format.millis(syncMillis), "number"),
  );
}

/** @param {api.Feed[] | null} feeds Null if the list could not be read. */
function showFeeds(feeds) {
  const answered = feeds?.filter((feed) => !feed.trouble) ?? [];
  const worst = Math.max(...answered.map((feed) => feed.lagMillis ?? Infinity));
  const subscribers = answered.reduce((sum, feed) => sum + (feed.subscribers ?? 0), 0);
  const partly = answered.length === feeds?.length ? "" : `, on ${answered.length} of ${feeds?.length} servers`;
  show("lag", Number.isFinite(worst) ? format.millis(worst) : "–");
  show("subscribers", answered.length > 0 ? format.plural(subscribers, "subscriber") + partly : "");
  const none = feeds ? "No feed server is listed." : "Unknown: the list of feed servers cannot be read.";
  show("feeds", feeds?.length ? feeds.map(feedRow) : row("feeds", remark(none, "quiet")));
}

/** @param {api.Feed} feed */
function feedRow({ address, trouble, shard, subscribers, lagMillis, heldBy, heldAt }) {
  if (trouble) return row("feeds", element("td", address), remark(trouble, "bad"));
  return row(
    "feeds",
    element("td", address),
    element("td", shard ? keys.span(shard) : "none"),
    element("td", format.count(subscribers ?? 0), "number"),
    element("td", lagMillis === null ? "unknown" : format.millis(lagMillis), "number"),
    element("td", heldAt ? [`${heldBy}, from `, keys.bounds(heldAt)[0]] : heldBy),
  );
}

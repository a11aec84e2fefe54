// Who is behind: the named subscriptions by their checkpoints, and the connected subscribers by what they have not read.

import * as api from "./api.js";
import { element, Panel, remark, row, show } from "./dom.js";
import * as format from "./format.js";
import * as keys from "./keys.js";

const listed = 8;
/** A subscriber that keeps up saves its checkpoint every 5 s. */
const behindMillis = 15_000;

export const subscriptions = new Panel("subscriptions", draw, () => show("subscription-rows", ""));

export const refreshSubscriptions = () => subscriptions.load(api.subscriptions);

/** @param {api.Subscription[]} all */
function draw(all) {
  const aged = all.map((subscription) => ({ subscription, age: ageOf(subscription) })).toSorted((a, b) => b.age - a.age);
  const rows = aged.slice(0, listed).map(({ subscription, age }) => subscriptionRow(subscription, age));
  const rest = aged.slice(listed);
  if (rest.length > 0) {
    const behind = rest.filter(({ age }) => age > behindMillis).length;
    rows.push(row("subscription-rows", remark(`${format.count(rest.length)} more, of which ${format.count(behind)} behind. "quarry subscription list" shows all.`, "quiet")));
  }
  show("subscription-rows", rows.length > 0 ? rows : row("subscription-rows", remark("There are none.", "quiet")));
}

/** @param {api.Subscription} subscription Its heldMillis is the age while timestamps are ahead of the clock. */
const ageOf = ({ checkpoint, heldMillis }) => Math.max(api.clusterMillis() - Number(BigInt(checkpoint) >> 18n) || 0, Number(heldMillis));

/**
 * @param {api.Subscription} subscription
 * @param {number} age
 */
function subscriptionRow({ name, range, ranges, historyExpired, parts, workers }, age) {
  const state = historyExpired ? "its history has expired" : age > behindMillis ? "behind" : "up to date";
  const made = row(
    "subscription-rows",
    element("td", name),
    element("td", ranges.length > 0 ? [keys.span(ranges[0]), ` and ${format.plural(ranges.length - 1, "more range")}`] : keys.span(range ?? { start: "", end: "" })),
    element("td", format.millis(age), "number"),
    element("td", parts.length > 0 ? `${state}, ${format.plural(workers.length, "worker")}` : state),
  );
  made.classList.toggle("trouble", state !== "up to date");
  return made;
}

/**
 * @param {api.Subscriber[]} late
 * @param {api.Feed[] | null} feeds Null if the list could not be read.
 */
export function showLate(late, feeds) {
  const rows = late.slice(0, listed).map(({ name, keys: range, unreadMillis, state }) => row(
    "late",
    element("td", name),
    element("td", keys.span(range)),
    element("td", format.millis(unreadMillis), "number bad"),
    element("td", state),
  ));
  if (late.length >= listed) rows.push(row("late", remark(`These are the slowest. "quarry lag --limit 100" shows more.`, "quiet")));
  if (!feeds || feeds.some((feed) => feed.trouble)) rows.push(row("late", remark("Unknown for feed servers that do not answer.", "quiet")));
  show("late", rows.length > 0 ? rows : row("late", remark("There are none.", "quiet")));
}

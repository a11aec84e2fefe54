// What is being moved and why: the active planner's last plan, and the oldest pending orders.

import * as api from "./api.js";
import { element, facts, Panel, remark, row, show } from "./dom.js";
import * as format from "./format.js";

const ordersListed = 8;

export const moves = new Panel("moves", draw, () => ["plan", "order-rows"].forEach((id) => show(id, "")));

export const refreshMoves = () => moves.load(() => Promise.all([api.planners(), api.orders()]));

/** @param {[api.Planners, api.Order[]]} answers */
function draw([{ planners, plan }, orders]) {
  /** @type {Map<string, number>} */
  const pending = new Map();
  for (const order of orders) pending.set(purposeOf(order), (pending.get(purposeOf(order)) ?? 0) + 1);
  show("plan", facts({
    Planner: planners.map(({ name, active }) => (active ? name : `${name} (standing by)`)).join(", ") || "None is running.",
    ...(plan?.moves.length ? { "Its plan": plan.moves.map(({ why, regions }) => `${why}: ${format.count(regions)}`).join(", ") } : {}),
    ...(plan?.heldUp.length ? { "Held up": plan.heldUp.map(({ why, regions, example }) => `${format.plural(regions, "region")}, such as ${example}: ${why}`).join("\n") } : {}),
    ...(orders.length > 0 ? { "Under way": [...pending].map(([why, count]) => `${why}: ${format.count(count)}`).join(", ") } : {}),
  }));
  const now = api.clusterMillis();
  const rows = orders.slice(0, ordersListed).map((order) => row(
    "order-rows",
    element("td", order.region.id),
    element("td", purposeOf(order)),
    element("td", order.steps.map(inWords).join(", then ")),
    element("td", order.detail),
    element("td", Number.isNaN(now) ? "" : format.millis(Math.max(0, now - Number(order.addedMillis))), "number"),
  ));
  show("order-rows", rows.length > 0 ? rows : row("order-rows", remark("Nothing is being moved.", "quiet")));
}

/** @param {api.Order} order */
const purposeOf = (order) => order.purpose || "asked for";

/** @param {api.Step} step */
function inWords({ kind, store, leaving }) {
  /** @type {Record<string, string>} */
  const words = {
    KIND_TRANSFER_LEADER: `lead from store ${store}`,
    KIND_ADD_PEER: `copy to store ${store}`,
    KIND_REMOVE_PEER: `drop from store ${store}`,
    KIND_SWAP_PEER: `move from store ${leaving} to ${store}`,
  };
  return words[kind] ?? kind.replace("KIND_", "").toLowerCase();
}

// The replica's JSON routes. As in all JSON made from protocol buffers, bytes are base64 and 64-bit
// numbers are strings.

/**
 * @typedef {{start: string, end: string}} KeyRange
 * @typedef {{range: KeyRange, bytes: string, regions: string}} Part
 * @typedef {{store: string, leaderBytes: string, leaderKeys: string, leaderRegions: string,
 *   peerBytes: string, peerRegions: string}} StoreTotal
 * @typedef {{id: string, address: string, labels: Record<string, string>, heardMillis: string, draining?: boolean, down?: boolean,
 *   cordoned?: boolean, capacityBytes: string, availableBytes: string}} Store
 * @typedef {{store: string, rates: {load: number} | null, slow: boolean}} StoreLoad
 * @typedef {{id: string, store: string, rates: {load: number}, hotKey: string, hotKeyLoad: number}} HotRegion
 * @typedef {{stores: StoreLoad[], regions: HotRegion[]}} Load
 * @typedef {{starts: string[], moments: {ageMillis: string, loads: number[]}[]}} Heat
 * @typedef {{kind: string, store: string, leaving: string}} Step
 * @typedef {{id: string, region: Region, purpose: string, steps: Step[], detail: string, addedMillis: string}} Order
 * @typedef {{why: string, regions: string, example: string}} Count
 * @typedef {{planners: {name: string, active: boolean}[], plan: {moves: Count[], heldUp: Count[]} | null}} Planners
 * @typedef {{id: string, range: KeyRange, epoch: {version: string, confVer: string}, leader: string,
 *   peers: string[], bytes: string, keys: string, heardMillis: string}} Region
 * @typedef {{region?: Region, gap?: {range: KeyRange}}} Span
 * @typedef {{upperMicros: string, count: string}} Bucket
 * @typedef {{clusterId: string, term: string, applied: string, regions: string, gaps: string, stores: string,
 *   indexReady: boolean, indexBacklog: string, reports: string, reportLatency: Bucket[], timeMillis: string}} Status
 * @typedef {{id: number, address: string, state: string, trouble: string, syncMillis: number, status: Status | null}} Replica
 * @typedef {{address: string, trouble: string, shard: KeyRange | null, subscribers: number | null, lagMillis: number | null,
 *   heldBy: string, heldAt: KeyRange | null}} Feed
 * @typedef {{name: string, keys: KeyRange, unreadMillis: number, state: string}} Subscriber
 * @typedef {{name: string, range: KeyRange | null, ranges: KeyRange[], checkpoint: string, heldMillis: string, historyExpired: boolean,
 *   parts: object[], workers: object[]}} Subscription
 * @typedef {{address: string, status: Status, ageMillis: number}} Leader
 * @typedef {{healthy: boolean, problems: string[], ownState: string, leader: Leader | null, replicas: Replica[], feeds: Feed[] | null,
 *   late: Subscriber[], ownKeys?: KeyRange[]}} Overview
 */

const timeoutMillis = 3000;

/**
 * @param {string} path
 * @param {object} [request]
 */
async function call(path, request) {
  const post = request && { method: "POST", body: JSON.stringify(request) };
  const response = await fetch(path, { ...post, signal: AbortSignal.timeout(timeoutMillis) }).catch(() => {
    throw new Error("This replica does not answer.");
  });
  if (response.ok) return response.json();
  const refusal = await response.json().catch(() => ({ message: response.statusText }));
  throw new Error(refusal.message);
}

/** What to add to this machine's time to get the cluster's, by which answers are dated. */
let clockOffset = Number.NaN;

/** It is NaN until an overview has had a leader. */
export const clusterMillis = () => Date.now() + clockOffset;

/** @type {KeyRange[]} The ranges that the browser's certificate is limited to. There are none before the first overview, or if it has no limits. */
export let ownKeys = [];

export async function overview() {
  /** @type {Overview} */
  const answer = await call("overview");
  ownKeys = answer.ownKeys ?? [];
  if (answer.leader) {
    const agreed = Number(answer.leader.status.timeMillis);
    clockOffset = agreed ? agreed + answer.leader.ageMillis - Date.now() : 0;
  }
  return answer;
}

/** @returns {Promise<StoreTotal[]>} */
export const storeTotals = async () => (await call("v1/store-totals")).totals;

/**
 * @param {KeyRange} range
 * @param {number} parts
 * @returns {Promise<Part[]>}
 */
export const cut = async (range, parts) => (await call("v1/cut", { range, parts })).parts;

/**
 * @param {string} key
 * @returns {Promise<Span>}
 */
export const lookup = async (key) => (await call("v1/lookup", { queries: [{ key }] })).spans[0];

/**
 * Lists up to limit regions. A page of a scan can be empty, so it may take many.
 * @param {KeyRange} range
 * @param {number} limit
 * @param {string} [store] Only those that it has a copy of.
 * @returns {Promise<{regions: Region[], next: string}>} next is empty at the end of the range.
 */
export async function scan(range, limit, store) {
  /** @type {Region[]} */
  const regions = [];
  let next = range.start;
  do {
    /** @type {{spans: Span[], next: string}} */
    // oxlint-disable-next-line no-await-in-loop -- Each page starts where the last one ended.
    const page = await call("v1/scan", { range: { start: next, end: range.end }, limit: limit - regions.length, filter: { store } });
    regions.push(...page.spans.flatMap((span) => span.region ?? []));
    next = page.next;
  } while (next && regions.length < limit);
  return { regions, next };
}

/** @returns {Promise<Store[]>} */
export async function stores(after = "0") {
  const page = await call(`v1/stores?after=${after}`);
  return page.more ? [...page.stores, ...(await stores(page.stores.at(-1).id))] : page.stores;
}

/**
 * @param {string} id
 * @returns {Promise<Store | undefined>}
 */
export async function store(id) {
  const [found] = (await call(`v1/stores?after=${BigInt(id) - 1n}&limit=1`)).stores;
  return found?.id === id ? found : undefined;
}

/** @type {(regions: number) => Promise<Load>} */
export const load = (regions) => call(`v1/load?regions=${regions}`);

/** @type {(range: KeyRange, parts: number) => Promise<Heat>} */
export const heat = (range, parts) => call("v1/heat", { range, parts });

/** @returns {Promise<Planners>} */
export const planners = () => call("v1/planners");

/** @returns {Promise<Order[]>} */
export async function orders(after = "0") {
  const page = await call(`v1/orders?after=${after}`);
  return page.more ? [...page.orders, ...(await orders(page.orders.at(-1).id))] : page.orders;
}

/** @returns {Promise<Subscription[]>} */
export async function subscriptions(after = "") {
  const page = await call(`v1/subscriptions?${new URLSearchParams({ after })}`);
  return page.more ? [...page.subscriptions, ...(await subscriptions(page.subscriptions.at(-1).name))] : page.subscriptions;
}

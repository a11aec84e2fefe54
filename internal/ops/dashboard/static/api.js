// The replica's JSON routes. As in all JSON made from protocol buffers, bytes are base64 and 64-bit
// numbers are strings.

/**
 * @typedef {{start: string, end: string}} KeyRange
 * @typedef {{range: KeyRange, bytes: string, regions: string}} Part
 * @typedef {{store: string, leaderBytes: string, leaderKeys: string, leaderRegions: string}} StoreTotal
 * @typedef {{id: string, range: KeyRange, epoch: {version: string, confVer: string}, leader: string,
 *   peers: string[], bytes: string, keys: string, heardMillis: string}} Region
 * @typedef {{region?: Region, gap?: {range: KeyRange}}} Span
 * @typedef {{upperMicros: string, count: string}} Bucket
 * @typedef {{clusterId: string, term: string, applied: string, regions: string, gaps: string, stores: string,
 *   indexReady: boolean, indexBacklog: string, reports: string, reportLatency: Bucket[]}} Status
 * @typedef {{id: number, address: string, state: string, trouble: string, status: Status | null}} Replica
 * @typedef {{address: string, trouble: string, shard: string, subscribers: number | null, lagMillis: number | null, heldBy: string}} Feed
 * @typedef {{status: Status, ageMillis: number}} Leader
 * @typedef {{healthy: boolean, problems: string[], leader: Leader | null, replicas: Replica[], feeds: Feed[] | null}} Overview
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

/** @returns {Promise<Overview>} */
export const overview = () => call("overview");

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

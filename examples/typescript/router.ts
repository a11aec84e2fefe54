// Prints the store that leads a key: node dist/router.js REPLICA KEY

import { createClient } from "@connectrpc/connect";
import { createGrpcTransport } from "@connectrpc/connect-node";
import { MapService } from "./gen/quarry/v1/map_pb.js";

const [replica, key] = process.argv.slice(2);
const map = createClient(MapService, createGrpcTransport({ baseUrl: `http://${replica}` }));

const { spans } = await map.lookup({ queries: [{ by: { case: "key", value: Buffer.from(key) } }] });
const { kind } = spans[0];
if (kind.case !== "region") throw new Error("no region holds the key");

const { stores } = await map.listStores({ after: kind.value.leader - 1n, limit: 1 });
if (stores[0]?.id !== kind.value.leader) throw new Error(`the region's leader, store ${kind.value.leader}, has been removed`);
console.log(`region ${kind.value.id} on store ${stores[0].id} at ${stores[0].address}`);

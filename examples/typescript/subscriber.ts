// Prints every change from now on, across failures of feed servers: node dist/subscriber.js REPLICA

import { isUtf8 } from "node:buffer";
import { setTimeout as sleep } from "node:timers/promises";
import { Code, ConnectError, createClient } from "@connectrpc/connect";
import { createGrpcTransport } from "@connectrpc/connect-node";
import { ClusterService } from "./gen/quarry/v1/cluster_pb.js";
import { FeedService } from "./gen/quarry/v1/feed_pb.js";
import { FeedRegistryService } from "./gen/quarry/v1/feed_registry_pb.js";

// The pings end a stream whose server is frozen.
const dial = (address: string) => createGrpcTransport({ baseUrl: `http://${address}`, pingIntervalMs: 2000, pingTimeoutMs: 3000 });
// What is not text is hex after 0x, and so is text that starts with 0x.
const text = (bytes: Uint8Array, buffer = Buffer.from(bytes)) =>
  isUtf8(buffer) && !buffer.toString().startsWith("0x") ? buffer.toString() : `0x${buffer.toString("hex")}`;

const replica = dial(process.argv[2]);
const registry = createClient(FeedRegistryService, replica);
// Another cluster's feed server can come to have a listed address.
let clusterId = 0n;
let after = 0n;

async function follow(address: string) {
  for await (const message of createClient(FeedService, dial(address)).subscribe({ after, clusterId, resolvedEveryMillis: 1000 })) {
    for (const { key, value, deleted, timestamp } of message.changes) {
      console.log(JSON.stringify({ key: text(key), value: deleted ? null : text(value), timestamp: String(timestamp) }));
    }
    after = message.resolved || message.after || after;
    if (message.resolved) console.log(JSON.stringify({ resolved: String(after) }));
  }
}

for (let attempt = 0; ; attempt++) {
  try {
    clusterId ||= (await createClient(ClusterService, replica).status({})).clusterId;
    if (!clusterId) throw new Error("the replica is in no cluster yet");
    const { servers } = await registry.listFeedServers({});
    await follow(servers[attempt % servers.length].address);
  } catch (error) {
    // Changes after the timestamp are no longer kept: going on would leave a gap.
    if (ConnectError.from(error).code === Code.OutOfRange) throw error;
    console.error(String(error));
  }
  await sleep(500);
}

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
// The last list is kept, for when the replica is down.
let addresses: string[] = [];

async function follow(address: string) {
  for await (const message of createClient(FeedService, dial(address)).subscribe({ after, clusterId, resolvedEveryMillis: 1000 })) {
    for (const { key, value, deleted, timestamp } of message.changes) {
      console.log(JSON.stringify({ key: text(key), value: deleted ? null : text(value), timestamp: String(timestamp) }));
    }
    after = message.resolved || message.after || after;
    if (message.resolved) console.log(JSON.stringify({ resolved: String(after) }));
  }
}

// Returns the replica's cluster, or 0 if it is in none yet.
async function askReplica() {
  const options = { timeoutMs: 5000 };
  const status = await createClient(ClusterService, replica).status({}, options);
  clusterId ||= status.clusterId;
  if (clusterId && clusterId === status.clusterId) {
    const { servers } = await registry.listFeedServers({}, options);
    if (servers.length) addresses = servers.map((server) => server.address);
  }
  return status.clusterId;
}

for (let attempt = 0; ; attempt++) {
  const found = await askReplica().catch((error) => console.error(String(error)));
  if (found && found !== clusterId) throw new Error(`the replica is now in cluster ${found}, as after a restore, and not in ${clusterId}`);
  try {
    if (!addresses.length) throw new Error("no feed server is known yet");
    await follow(addresses[attempt % addresses.length]);
  } catch (error) {
    // After the first of these, changes are no longer kept: going on would leave a gap.
    if ([Code.OutOfRange, Code.InvalidArgument, Code.PermissionDenied].includes(ConnectError.from(error).code)) throw error;
    console.error(String(error));
  }
  await sleep(500);
}

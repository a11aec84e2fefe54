// Prints every change from now on, across failures of feed servers: node dist/subscriber.js REPLICA

import { setTimeout as sleep } from "node:timers/promises";
import { Code, ConnectError, createClient } from "@connectrpc/connect";
import { createGrpcTransport } from "@connectrpc/connect-node";
import { FeedService } from "./gen/quarry/v1/feed_pb.js";
import { FeedRegistryService } from "./gen/quarry/v1/feed_registry_pb.js";

// The pings end a stream whose server is frozen.
const dial = (address: string) => createGrpcTransport({ baseUrl: `http://${address}`, pingIntervalMs: 2000, pingTimeoutMs: 3000 });
const text = (bytes: Uint8Array) => Buffer.from(bytes).toString();

const registry = createClient(FeedRegistryService, dial(process.argv[2]));
let after = 0n;

async function follow(address: string) {
  for await (const message of createClient(FeedService, dial(address)).subscribe({ after, resolvedEveryMillis: 1000 })) {
    for (const { key, value, deleted, timestamp } of message.changes) {
      console.log(JSON.stringify({ key: text(key), value: deleted ? null : text(value), timestamp: String(timestamp) }));
    }
    after = message.resolved || message.after || after;
    if (message.resolved) console.log(JSON.stringify({ resolved: String(after) }));
  }
}

for (let attempt = 0; ; attempt++) {
  try {
    const { servers } = await registry.listFeedServers({});
    await follow(servers[attempt % servers.length].address);
  } catch (error) {
    // Changes after the timestamp are no longer kept: going on would leave a gap.
    if (ConnectError.from(error).code === Code.OutOfRange) throw error;
    console.error(String(error));
  }
  await sleep(500);
}

# Subscribers merge the shards

A subscriber that is sent little [no longer does](wide-crowds.md).

## The problem

A server imported the keys that it did not capture into its own log. An import began at the present, so a wide subscriber that was
behind read the stores' history for every shard but two: a drain of 45 s, even with the log on disk. Overlapping imports needed gates
and a repeat filter, and three stalls (KB16, TU1, TU8) came from choosing their sources. Nothing left a server that was slow and not dead.

## What was built

`sdk/internal/feed/merge` cuts a range into pieces, each with a stream and a resolved timestamp of its own. One rule keeps P7 and P8: a new
piece starts from the least timestamp of those that it replaces. A feed server's proxy runs the same code for gRPC and earlier Go clients.

- A server has two neighbouring shards, so a subscriber to every key hears half the servers.
- A late piece asks both servers to say when they are resolved as far as either has been. That compares servers, whatever the subscriber
  has read, so an open transaction or slow history moves nothing.
- A subscriber that is behind first asks a server to refuse unless its log reaches back.
- Boundaries stay for two minutes after a server is lost, so a restart costs no other server its log. Its gain was not timed.
- **Fallback capture stays.** Without it, no server can give a gRPC subscriber a shard whose holder and standby have lost their peers.

## A slow server

Lag p99 in ms, from 5 s after the fault, with two servers. The first column is `slow-feed` on two busy cores, where calm seconds
had 400 to 1,300. The others are a shorter form on seven quiet cores. One run each.

| One server | Imports | Merging, with the new relays | And relays that stall are passed over |
|---|---|---|---|
| Is 100 ms away | 1,245 to 1,884 | 139 | 146 |
| Loses 5% of packets | 840 to 1,671 | 492 to 733 | 157 |
| Cannot receive | Up to 20,302 | 153 | 159 |
| Cannot send | 332 to 844 | 179 | 193 |

A piece first shunned the server that it had left for 30 s, and so stayed on the other when that one fell behind in its turn.

## 3,000 subscribers to every key, on eight servers

`experiments/feedmerge/run`, then with 600 stores, on 14 to 17 cores. Every run was void, and the later builds have other changes too.
Packets are thousands a second at the feed servers, from a sampler that was unreliable and has been replaced.

| | Workload | Packets | Servers' cores | Delivery p99, ms |
|---|---|---|---|---|
| Imports | `rated` | 171, 49, 59 | 3.8, 4.1, 4.0 | 289, 228, 224 |
| | `rated`, MTU 1,500 | 478 | 4.1 | 485 |
| | `fanout` | 96, 41, 34 | 4.2, 4.4, 4.6 | 2,654, 1,802, 1,040 |
| One server's proxy (`one-server.patch`) | `rated`, MTU 1,500 | 1,195 | 9.1 | 2,097 |
| | `fanout` | 134, 163, 170 | 7.8, 9.0, 8.6 | 30,000 to 36,700 |
| Clients merge (ships) | `rated`, MTU 1,500 | 403 | 6.1 | 11,272 |
| | Both, three runs each | | | Did not end in 80 s |

**Imports win this load, and merging does not carry it.** The 12,000 connections come at once, dials time out, and late pieces' probes
double the connections. A piece now sends no probe while it is new, its subscriber is busy, or its other servers are as late. That did not
cure it: in one sample the 14 cores were 96% busy, with thousands of goroutines waiting for one.
Merging ships for catching up and for slow servers. The proxy loses because it fetches every byte again for each subscriber.

With the workloads' own servers, 20 s on 32 cores, one run each:

| | Delivery; lag p99, ms | |
|---|---|---|
| `firehose` | 105; 252 | Passed |
| `fanout` | 322; 434 | Void. 95; 200 from the fourth second on |
| `ingest` | 47,186; 19,792 | Void, at 610,000 writes a second. Lag grew from the first second, and the cause was not found |

## A crowd that never got in

Under TLS, with one replica, six servers, 600 stores and 14 cores, about 660 of 3,000 subscribers got nothing in some runs, even after the load.
Descriptors were not short. With 5,000, up to 5,600 handshakes waited for the replica's one turn. Each loop that was broken showed the next:

| Step | Loop | Change |
|---|---|---|
| 1 | A handshake queued anew for each read, and was computed though its caller had left and dialled again | Begun ones go first, and then the newest. A caller that has left costs none |
| 1 | Listing the servers was a large read, behind scans, with 2,710 refusals | It is a small one |
| 2 | A dial was dropped after 1.5 s, with its handshake | Its subscriptions leave then, but it keeps its place for 10 s |
| 3 | Listing took a gRPC connection, and most of `Subscribe`'s timeout | It is a frame, and the servers get a timeout of their own |
| 4 | With everybody in, a second's silence made 54,000 reconnects | The limit is four times the client's longest recent gap, from 1 to 10 s. A second frozen server is so left later than the first |
| 5 | Probes connected every subscriber to every server, and scans dropped handshakes with stores after 0.5 s | There is no race while every server is late, unless one is 8 s behind. Those handshakes are kept |

| After step | 3,000: drain, s | Delivery p99, s | 5,000, on a tenth of the map: never drained |
|---|---|---|---|
| None | 17.7 | 6.5 | 1,595 |
| 1 | | | 1,018 |
| 2, with longer rounds | | | 296 |
| 3 | | | 5,000 |
| 4 | 19.3 | 8.7 | At least 2,672 |
| 5 | 0.7, 1.8, 0.3 | 2.9, 11.9, 1.5 | 2,318 |

Each figure is one void run. Without TLS on eight servers, the runs end from step 4 on: delivery p99 was 209 ms for `rated`, and 35 s for `fanout`.
Excusing a new feed from races was dropped, since it then stayed on a server that was behind from the start.

**5,000 still collapse, in another place.** They now get in, and starve the servers. The shards then changed again and again, history was read,
and up to 8,000 connections were made a second. Nothing refuses subscribers for want of cores.
A build from before merging delivered nothing to 5,000 during the load, but drained 36 s after it.

## What the model found

`TestAnyInterleaving` runs the real merging over model servers, and catches five planted bugs. It missed one until it had a phase in which
subscribers are up to date, since only those join pieces. It also found two stalls: a probe that asked a restarted server to reach its
own earlier answer, and one that could never be answered while contents waited at a held timestamp.

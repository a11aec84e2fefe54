# A wide crowd hears one server each

## The problem

With [subscribers merging the shards](feed-merging.md), 3,000 subscribers to every key on eight servers waited twice as long as at 30a1359, and 5,000 under TLS never drained.
Each heard half the servers. A message costs about 30 µs to write, whatever is in it, and a handshake about a millisecond, so the floor is one of each a subscriber.
Rounds of 150 ms and a silence limit that grew to 10 s only hid the factor of four.

Unless stated, figures are single runs of 12 to 15 s on 16 cores of a busy machine, with the workload's writes, moves and subscribers, 200 stores and 100,000 regions.
Nearly all were void. Times are ms of delivery p99, in the worst window and then in the median second.

## Who merges

| Design | `rated`, 8 servers | `fanout`, 8 servers | Servers' cores on `rated` |
|---|---|---|---|
| Imports into the server's own log (30a1359) | 89; 81 and 85; 80 | 420; 117 | 4.1, 4.0 |
| Every client merges (3aa8c50c) | 166; 166 | 946; 272 | 4.4 |
| A proxy for each subscriber (`experiments/feedmerge/one-server.patch`, in an earlier run) | 2,097 | 30,000 | 9.1 |
| Proxies share their streams | 2,056; 342 and 510; 95 | 1,999; 672 and 489; 119 | 5.5, 5.5 |
| The same, if clients never try another server | 90; 83 | | 4.7 |
| The same with passes (ships) | | 422; 112 | |

A *tap* is one stream from another server that many proxies read. It is only a cache: it takes in whatever comes and keeps the newest, and a reader that needs more opens a stream of its own from its
resolved timestamp. So it needs none of the imports' gates. Streams are shared only for exactly the same keys, so nothing outside a subscriber's range holds it back. gRPC subscribers gain too.
A proxy's message takes about 17 µs to make, against 8 from a log, which is the remaining cost in cores.

Not built: capturing every key on each server, which costs every region's memory on each; and a second log of imported shards, whose resolved timestamp would be a whole shard's.

A client merges by itself while it is sent over 4 MiB a second. The first plan was to do so whenever it was late, but then a crowd that is short of cores would multiply its connections.
Bytes cannot do that, and catching up is heavy by the same measure.

## Who may try another server

**That packets were the whole cost was a wrong guess.** With one connection each, any hiccup still made every subscriber dial a rival and race it, up to 12,000 times a second.

| 5,000 under TLS on six servers | Delivery | Races a second, at most | |
|---|---|---|---|
| 30a1359 | | | Did not end in 70 s |
| Anybody who is late races | 1,663; 1,319 and 983; 770 | 12,000 | 3,500 moved, to no purpose |
| Nobody does | 217; 109 | | A slow server is never left |
| The server deals passes (ships) | 1,933; 989 | 640 | 34 moved. A tenth were still connecting as the load began |
| The same on eight cores | 7,963; 6,488 | 430 | All drained |
| And a fixed second of silence (ships) | 10,486; 9,110 | 270 | All drained, and none took its server for silent |

A pass that leads to a server which is on time frees eight more. So 300 subscribers left a server that was 100 ms away within four seconds.
With 60 subscribers on four servers, lag was back under 250 ms within 3 s of each of `slow-feed`'s faults, but for one relapse of 1.6 s while a server could not send. It took up to 6 s before.
With 1,200 on eight cores a cut still cost 7.6 s, against 11.6 before.

A proxy used to refuse a link that was marked slow. With the shard's other server cut off, it went back and forth for as long as that lasted. It now takes the slow link if no other is sound.

## At full size

The whole workloads for 12 s, alternately, on 32 cores that did nothing else. The host was short of cores in the first pair, and every run was void. This was before the next section's changes.

| | 30a1359 | With taps and passes |
|---|---|---|
| `rated` under TLS, 2 servers | 664, 342, 186 | 107, 107, 97 |
| `rated` under TLS, 8 servers | No result in 45 s, 827, 479 | 860, 256, 287 |
| `fanout`, 8 servers | 922, 457, 229 | **1,769, 864, 778** |

## Shards that moved for nothing

In that `fanout` the servers took 10 cores against 6.5. A profile with 2 million regions showed them attaching regions, since the shards were cut twice more during the load.

| Cut | Cause | Now |
|---|---|---|
| The first | The shards had been cut from part of a map that was being loaded. The planner waited for their holders to catch up, and then threw that work away | It does not wait if the regions have grown by a tenth |
| The second | It evened out a few hundred changes a second | Unless a shard is busy or the regions are uneven, a move must repay the regions that it moves |

With half of `fanout`'s subscribers, 600 stores and 2 million regions on eight servers:

| Build | Delivery |
|---|---|
| 30a1359 | 123; 80 |
| Neither change | 2,114; 371 |
| The second alone | 6,226; 5,178 |
| Both | 134; 64 and 1,155; 90 |

With both, no cut fell within the load. The first second is slow in every build, and the cause was not found. The full size was not run again.
A large cut still stalled live feeds for seconds, until [keys moved at leisure](feed-handover.md).

## Other loads

| Load | 30a1359 | Now |
|---|---|---|
| `firehose`, 2 servers | | 112; 109 |
| `firehose`, 8 servers | 1,753; 1,215 | **4,391; 4,203** |
| `rated` under TLS with 2 million regions, 8 servers | | 208; 122 |
| `rated` over gRPC, 8 servers | 913; 482 | 354; 309 |
| 5,000 under TLS, 6 servers | | 1,073; 542 |

By reading, a heavy subscriber whose list of shards was stale stayed on one server for some 15 s. It now lists them at once. **That this was the cause in `firehose` was a wrong guess:**
afterwards it had 9,830 and 6,226, and 3aa8c50c had 12,452. Narrow subscribers are late too, from the first seconds, and the shards are cut again during the load. [The cause](feed-handover.md#a-heavy-feed-behind-one-proxy) was found later.

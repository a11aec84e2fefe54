# Groups

## The problem

A second subscriber fenced the first, so a subscription was as fast as one process, and had no standby. The choices below were made by argument, and only the chosen designs were built.

## Where the parts live

| Option | Verdict |
|---|---|
| One subscription for each range, and workers that agree among themselves | They need a list of live workers anyway. Creating, dropping and expiring would not be atomic, and a range that expired alone would be a gap |
| A table of groups, with its own commands | Repeats owners, TTLs, retention, restores and the snapshot |
| **Parts inside the subscription's record, whose checkpoint is their lowest** | Ships. There is no new command, call or section of the snapshot. A renewal is a save with a token, which already leaves the window of timestamps open |

Parts are fixed at creation, as Kafka's partitions are. Parts that followed the feed servers' shards would need no choosing, but their number would be the servers' and not the workers', and a key would change folders.
The price is that a hot part stays hot. Each save also copies and answers with all the parts, which is why there are at most 64.

## Moving a part

Giving a part to a newcomer at once is safe for the checkpoint, but every join would have two sinks write the same keys for half a second.
So a surplus part is recalled: its lease is no longer renewed, and it moves when its holder says that it has stopped, or when that lease ends. A stuck holder thus needs no timer of its own.

Workers share the subscription's own token. Without one, a worker would go on into a subscription that was dropped and made again, past a gap.

A worker that wakes from a freeze fails in many ways, such as a staging folder that is gone. They are not told apart by kind: an error counts only if a renewal after it shows that the part is still the worker's.

With four parts and two sinks, on a busy machine, until the listing showed the new holder:

| A worker | Tries | Seconds |
|---|---|---|
| Joins, or wakes | 6 | 0.6 to 0.7 |
| Leaves | 2 | 0.4 |
| Is killed or frozen | 4 | 2.3 to 2.4. The lease and the period allow 3.5, or 4 if a recalled holder never stops |

## Markers

| Option | Verdict |
|---|---|
| Each part marks its own range | Every reader must track ranges, and one that follows the rule for a lone sink would drop a slower part's changes |
| Whoever raises the lowest checkpoint marks it | Up to one marker for each part in a period, out of order |
| **The first part's holder marks the lowest checkpoint** | Ships for Kafka and webhooks. Readers change nothing. A marker is up to a period older |
| **A folder for each part** | Ships for folders. In one folder, two writers' files would not appear in order of name |

## Throughput

`bench/sinks/run`, on 32 cores, with two cores and two parts for each sink, and changes of 300 bytes. Three runs of 6 s each. They count changes, and do not read them back.

| To | Sinks | Offered a second | Passed, in thousands | Cores in all |
|---|---|---|---|---|
| `kfake` | 1 | 250,000 | 250, 250, 250 | 0.4 to 0.5 |
| | 4 | 750,000 | 750, 762, 750 | 1.5 to 1.6 |
| A folder | 1 | 250,000 | 223, 250, 250 | 1.2 to 1.9 |
| | 4 | 750,000 | 709, 703, 807 | 5.0 to 6.8 |
| | 1 | 750,000 | 354 and 315, falling behind. The third ran out of time | 1.8 to 1.9 |

One sink's limit into Kafka is not known: all three runs that offered it 750,000 ran out of time. The Kafka cases before them took longer than planned, for a reason that was not found.

A second reader ran each case once more, for 4 s on 16 cores. One sink passed 250,000 to `kfake` and 249,000 to a folder, of 250,000. Four passed 629,000 and 628,000, of 630,000, with the cluster sharing their cores.
With the cluster kept to the other eight, they passed only 224,000 and 248,000 of 650,000, on about one core in all, so the cluster was the limit.

## Checked from outside

A model that wrote none of this ran three replicas, two feed servers and three example nodes with TLS, and compared every acknowledged write with what `kcat` and the files held. It found no loss, wrong order or early checkpoint.

| Run | With |
|---|---|
| Sinks and workers killed, stopped and frozen at random for 90 s and 150 s: 12,000 changes | Splits, merges, moves, killed and frozen leaders and feed servers, contents, and a retention window of 2 s. Two workers in JavaScript over gRPC shared a subscription with one in Go that asked for transactions |
| A rolling upgrade from 30a1359, then a backup and a restore | A subscriber of that release on its own subscription throughout the upgrade. SIGTERM ended a sink in 1.2 s while its broker was frozen or dead |
| 64 parts | Four killed leaders, all replicas frozen for 25 s, a subscription made again, and a change that is too long |

With no other fault, parts left a killed or frozen worker in 1.9 to 3.2 s, and reached one that had joined in 1.0 to 1.6 s, twelve times each. Beside the other faults, on two full cores, the medians for leaving were 2.8 to 4.7 s, and the worst 8.4 s.
The JavaScript workers then took up to 31 s from their start to their share. That was not traced, but Node.js alone took 3 to 6 s to start in the calmer run.

## What went wrong

- A sink that took a folder from one that was still writing could exit with "directory not empty". The tests had only replaced sinks that were dead or frozen.
- A recalled part's lease ran from the renewal before the recall, which left its holder less than the promised 2 s.
- The tests listed a folder once, though the manual says why a reader must list twice.
- A part's save was first answered with the workers' token, which the client then took for its own. It was refused, since that token saves nothing. Had it been allowed to, one part would have moved every checkpoint.
- Renewals were first writes that take effect once, so their answers would have filled the table of past writes. They may now be repeated. Saves of parts still go there.
- The planted `checkpoint-before-the-sync` once went uncaught. The test could end without a resolved timestamp that passed any change. It now checks the order at every marker.

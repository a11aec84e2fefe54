# What the fixes of v0.5.0 cost

Timed on a 32-core virtual machine that ran nothing else, alternating with 94ca7c1, three runs each. The workloads keep their map and heartbeat rate, and have half the
stores, routers and subscribers. Figures are the worst window's p99, in milliseconds. A run marked * was void: its simulator was over 2 ms late.

| Workload | Build | Heartbeats | Lookups | Delivery | Resolved lag |
|---|---|---|---|---|---|
| `rated`, 15 s | 94ca7c1 | 10.4, 9.0, 12.0 | 7.8, 7.2, 8.3 | 92, 90, 91 | 201, 201, 201 |
| | cd1850f | 11.3, 11.1, 10.2 | 7.8, 7.9, 7.5 | 92, 92, 92 | 204, 203, 202 |
| `rated`, 10 s | 94ca7c1 | 9.0, 8.3, 9.5 | 6.8, 6.4, 7.2 | 91, 90, 91 | 203, 201, 197 |
| | 6eb08c9 | 9.0, 8.3, 8.6 | 6.6, 6.5, 6.7 | 91, 90, 90 | 201, 202, 200 |
| `rated`, again | 94ca7c1 | 9.9, 8.8, 8.6 | 7.3, 6.9, 6.7 | 89, 90, 90 | 199, 201, 200 |
| | 12fc054 | 10.5, 8.9, 8.5 | 7.5, 7.0, 6.8 | 90, 90, 91 | 204, 200, 203 |
| `rated`, a third time | 94ca7c1 | 9.3, 8.6, 8.8 | 7.4, 6.8, 6.8 | 92, 89, 90 | 203, 199, 200 |
| | 115be30 | 9.7, 9.5, 8.9 | 7.5, 7.2, 6.9 | 91, 90, 90 | 203, 205, 201 |
| `rated`, a fourth time | 94ca7c1 | 9.2, 9.0, 8.6 | 7.7, 7.2, 6.7 | 91, 92, 91 | 200, 199, 198 |
| | 73cd599 | 21.9*, 9.0, 8.5 | 14.0*, 7.0, 6.7 | 93*, 91, 90 | 211*, 199, 202 |
| `fanout`, 10 s | 94ca7c1 | 6.3, 6.0, 5.0 | 8.0, 8.0, 7.0 | 78, 76, 77 | 194, 215, 260 |
| | 12fc054 | 6.1, 5.5, 5.4 | 7.9, 7.4, 7.3 | 78, 77, 77 | 233, 199, 205 |
| `fanout`, again | 94ca7c1 | 5.5, 6.5, 5.4 | 7.5, 8.0, 7.4 | 77, 79, 76 | 220, 383, 188 |
| | 115be30 | 5.7, 5.5, 5.6 | 7.6, 7.6, 7.5 | 76, 78, 77 | 190, 203, 197 |
| `fanout`, a third time | 94ca7c1 | 6.8, 7.4, 5.4 | 8.5, 9.9, 7.6 | 98, 83, 76 | 223, 217, 199 |
| | 73cd599 | 6.6, 5.5, 8.2* | 8.3, 7.6, 9.5* | 76, 77, 77* | 190, 228, 203* |
| `firehose`, 10 s | 94ca7c1 | 5.9, 5.3, 6.4 | 7.4, 6.9, 7.7 | 104, 102, 100 | 234, 220, 242 |
| | 6eb08c9 | 5.6, 5.3, 5.6 | 7.4, 7.2, 7.3 | 101, 100, 101 | 236, 225, 225 |
| `routers` through two gateways, 10 s | 94ca7c1 | 12.6, 11.2, 11.2 | 14.8, 15.0, 15.0 | | |
| | 6eb08c9 | 11.5, 11.3, 11.5 | 19.7, 15.8, 14.8 | | |
| `routers`, 10 s | 94ca7c1 | 7.6*, 4.4, 4.9 | 11.3*, 9.2, 9.8 | | |
| | e21d400 | 4.7, 4.4, 4.4 | 9.6, 9.3, 9.4 | | |
| `takeover` | 94ca7c1 | 60.4*, 17.8, 19.3* | 45.3*, 17.7, 23.4* | 137*, 105, 108* | 6,193*, 6,160, 6,128* |
| | e21d400 | 16.9, 13.4, 31.5* | 22.3, 16.0, 55.0* | 6,062, 5,571, 7,537* | 12,911, 12,255, 14,221* |
| `takeover`, again | 94ca7c1 | 33.8*, 18.3, 21.4* | 23.9*, 17.4, 22.0* | 118*, 106, 112* | 6,160*, 6,160, 6,160* |
| | 0b0de8a | 28.4*, 23.3*, 23.9* | 42.0*, 32.6*, 40.2* | 381*, 234*, 247* | 12,517*, 11,665*, 12,321* |

`takeover` allows a lag of 8,000. It is missed because keys that two stores offer now wait for a report, and the workload delays reports by up to 8 s: see [TH1](../bugs/TH1.md).

Through gateways both builds miss `routers`' limit of 10 for lookups. At 6eb08c9 the three workloads' runs, with their set-up, took 86 to 87 s against 77 to 82, and a feed server under `firehose` 797 to 807 MiB against 736 to 792.
At 12fc054 `rated` and `fanout` together took 63 to 65 s against 55 to 56, so about 4 s more each outside the load, probably in the feed servers' first look at the map. Under `fanout` those took 3.3 to 3.4 cores against 2.8 to 3.1.
At 115be30 the two took 66 to 69 s against 54 to 56. Under `rated` the replicas took 5.3 to 5.7 cores against 5.2 to 5.5, and the feed servers 1.7 to 1.8 against 1.5 to 1.6.
At 73cd599 they took 64 to 67 s against 53 to 58. In the rounds of its two void runs the machine waited 59 and 33 s for its host's cores, and in the others 2 to 17.

These are whole workloads, at f010297. [KB5](../bugs/KB5.md) has `rated --secure`.

| Workload | Build | Heartbeats | Lookups | A replica's MiB |
|---|---|---|---|---|
| `crowd`, 15 s | 94ca7c1 | 79.4*, 94.2*, 89.1* | 35.6*, 33.0*, 344* | 1,591, 1,764, 1,611 |
| | f010297 | 123*, 97.8*, 97.8* | 754*, 41.2*, 606* | 1,669, 1,575, 1,652 |
| `bench/crowd/grpc-single.json`, 10 s | 94ca7c1 | 20.0, 22.9, 19.2 | 11.9, 13.3, 12.1 | 667, 665, 663 |
| | f010297 | 30.5, 26.9, 24.8 | 20.0, 13.9, 15.8 | 680, 670, 670 |

Five more pairs of runs of `grpc-single` [showed no difference](../bugs/grpc-single.md). [KB8](../bugs/KB8.md) has the whole of `takeover`, whose delivery is slower.

These are whole workloads too, for 8 s, after the changes to the tree's lock. The first round had a busy host.

| Workload | Build | Heartbeats | Lookups | Delivery | Resolved lag |
|---|---|---|---|---|---|
| `rated` | 94ca7c1 | 21.1*, 13.8*, 11.3* | 15.3*, 10.1*, 9.2* | 96*, 93*, 92* | 217*, 201*, 208* |
| | 2b85062 | 23.2*, 12.5*, 12.7* | 16.2*, 9.6*, 9.7* | 96*, 93*, 94* | 219*, 209*, 219* |
| | 5c77508 | 12.2*, 11.6*, 10.9 | 9.5*, 9.2*, 8.8 | 92*, 92*, 91 | 205*, 212*, 205 |
| `routers` | 94ca7c1 | 9.3*, 5.7*, 5.6 | 15.7*, 11.6*, 10.8 | | |
| | 2b85062 | 6.8*, 5.6, 6.3* | 12.4*, 11.5, 11.3* | | |
| | 5c77508 | 5.0, 6.8*, 4.9 | 10.8, 11.7*, 10.3 | | |

All three miss `routers`' limit of 10 for lookups. Under `rated` a replica peaked at 688 to 731 MiB, against 666 to 687.

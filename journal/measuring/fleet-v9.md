# Feeds and lookups through a takeover, on separate machines

## The questions

These were written before the machines were borrowed.

| Question | Why one machine cannot answer it |
|---|---|
| When 30% of the stores freeze while routers rush, or while the leader is cut off, is every lookup answered? Do feeds lag by at most a second more than the takeover forces? v0.8.0 lagged by 17 and 9.5 s, against 5 | The faults showed only with gateways on a real network. On 32 cores the simulator's own takeovers are late |
| Does that hold with long keys, with many late reports, and on a larger map? | The same |
| Are heartbeats and delivery as quick as with v0.8.0, on the same machines? | Gateways now open more links, which costs packets, and loopback has hidden such costs before |

The fleet is the one that showed the faults: 32 machines with 192 cores.

## What it showed

The build was 9a5ce467. The machines were shared virtual ones, 2 ms or more apart, of which hosts withheld up to 59% of the time. They were held for 22 minutes, or 70 core-hours.
**Each row is one run, and the simulator was too late for any to count.** Every lookup was answered, and nothing was lost or wrong.

    quarry sim run WORKLOAD --fleet ... --store-hosts 12 --gateways 4 --feed-servers 6 --load-workers 6

The rush is the rated load with 1,500 subscribers. At second 8, 30% of the stores freeze and are taken over within 5 s, while 800 more routers look up 240,000 keys a second for 14 s.

| Run | Last takeover, s | Lag: worst window's p99; most, s | Worst window of heartbeats; lookups, ms |
|---|---|---|---|
| The rush | 5.1 | 5.2; 5.3 | 30; 36 |
| No rush, but the leader is cut off | 5.2 | 5.2; 5.4 | 49; 42 |
| The rush, with a tenth of the reports late | 6.4 | 5.2; 5.3 | 68; 430 |
| With keys of a median of 20 bytes, a p99 of 400, and up to 15,000 | 6.0 | **8.8; 9.4** | 96; 109 |
| The same for 25 s, while profiling | 5.3 | **8.9; 9.5** | 59; 59 |
| With 6 million regions | 7.8 | **10.2; 10.6** | 35; 76 |
| `zone` | 6.0 | **7.1; 15.5** | 79; 83 |

So the two workloads that showed the faults now lag by 0.1 s more than the takeover forces. Long keys and a larger map still add about 3 s ([TH1](../bugs/TH1.md)).

`rated` ran for 20 s on each build in turn, with its own simulator. No difference shows.

| Worst window, ms | v0.8.0 | Now |
|---|---|---|
| Heartbeats | 33, 43, 46 | 29, 48, 26 |
| Lookups | 31, 43, 48 | 41, 34, 30 |
| Delivery | 342, 100, 71 | 82, 74, 78 |
| The gateways' cores | 1.8, 1.8, 1.7 | 1.9, 1.8, 1.8 |

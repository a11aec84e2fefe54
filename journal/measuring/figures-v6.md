# The figures before v0.8.0's last runs

This is the manual's page on performance as it stood before [those runs](release-v8.md). It keeps the figures of v0.4.0 to v0.7.0, and those of earlier builds of v0.8.0.

The rated load is 600 stores, 2 million regions, 200,000 heartbeats and 50,000 lookups a second, and 3,000 subscribers. Quarry holds its limits there in short runs, but missed one in a run of 20 minutes.
**It misses the heartbeats' limit of 20 ms at ten times that load, and in most of the workloads with TLS, crowds or mass failures. At a million writes a second, feeds lag by up to a second.**
No run is known to have lost an acknowledged report or given a wrong answer. The figures are those of v0.6.0, except in the first table and on the fleet.

Latencies are in milliseconds, and are the p99 of the worst 10-second window unless stated. Commas separate runs. A *void* run is one whose simulator was over 2 ms late itself. That lateness is inside its figures, and the run is no pass.

## On one machine

This release's simulator [keeps off the leader's cores](../simulator/simulator-stalls.md#cores), which is part of any gain over the second table. Runs of v0.7.0 had that simulator too, unless stated. *Stolen* is the core-seconds that the host withheld.

| [Workload](../../docs/simulator.md) | Heartbeats | Lookups | Result |
|---|---|---|---|
| `rated`, 15 s | 9.0 | 6.1 | Passes |
| `rated-ticked`, 60 s | 4.6 | 6.0 | Passes |
| `rated --secure`, 20 s | 14, 12, 12 | 12, 9.9, 11 | Void. v0.7.0, on its own simulator, had 24, 17 and 17. A run with 41 stolen had 24 |
| `takeover`; under TLS for 50 s | 23; 25 | 34; 39 | **Missed**, void, and feeds lag by [7 to 11 s](../capture/takeovers.md#at-full-size) |
| `bench/badday/third.json` | 28 | 42 | **Missed**, and by 9 s or more |
| `bench/wide/hot-range.json` | 3.8 | 2.8 | Passes |
| `bench/badday/hot-writes.json`, 30 s | 24 | 99 | **Missed**, void |
| `crowd`, 20 s | 78, 32, 27 | | **Missed**, as is its memory. Void, with 39, 22 and 1 stolen. A [later build](../requests/busy-leader.md) had 131, 82 and 43, and the likely cause is undone but not timed. v0.7.0 had 37, 26 and 26 |
| `bench/crowd/split.json`, 10 s | 5.0, 3.7 | 4.3, 5.4 | Passes. v0.7.0 had 20 |
| `tenfold` | 2,023, 39, 58 | 852, 24, 33 | **Missed**, void, with 942, 19 and 10 stolen. In the last two, 21 of 24 windows held. v0.7.0, on its own simulator, collapsed and had 57 and 85, with 1,142, 482 and 24 |
| `bench/badday/import.json`, 20 s | 60, 53, 76, and since then 55 | 7.8, 10, 8.4, and 11 | **Missed**, by the long splits' own wait. v0.7.0 had 198 (void), 77 and 50 |
| `bench/crowd/split-long-keys.json`, 10 s | 8.0 | 5.6 | Passes. v0.7.0 had 32 |
| `bench/badday/twentyfold.json`, 20 s | 1,524 | 1,647 | **Missed**, void. It saves 3.9 million reports a second on a full machine |

| On v0.6.0 | Heartbeats | Lookups | Delivery of changes | Result |
|---|---|---|---|---|
| `rated`, 15 s | 10.7, 10.7, 10.4 | 6.3, 6.6, 6.5 | 95, 106, 96 | Passes. The replicas take 5.9 to 6.2 cores in all |
| `rated-ticked`, 20 minutes | 42 | 11 | 97 | **Missed.** 32 of its seconds were over 20 ms, and its whole p99 was 6.9 |
| `rated` beside a planner with 1,000 rules | 11.5 | | | Passes. Four other runs were void, at 18 to 31 |
| `faults --secure`\* | 27 | 32 | | **Missed.** Resolved timestamps lagged by 9 s |
| `zone --secure`, 14 s | 41 | 33 | | **Missed**, void |
| `bench/wide/stampede.json`, 18 s | 41 | 70 | | **Missed**, void |
| `bench/crowd/grpc-single.json`\* | 35 | 13 | | **Missed**, void. A run of 10 s passed at 11 |
| `slow-follower`, 45 s | 9.0 | 6.8 | | Passes. The whole of it had 40 on a busy machine, void |
| `fanout` on 8 feed servers, 18 s | | | 635, 107, 90 | Void. v0.5.0 had 4,653, 334 and 313 |
| `firehose` on 8 feed servers, 18 s | | | 274, 86, 83 | Void. The limit is 250 |
| `catchup` | 14 | 97 | 342 | **Missed**, void. A subscriber to every key makes up three minutes in 20 s |

\* With cores [reserved for the simulator](../requests/bad-day.md#late-beside-idle-cores), which left each replica as few as seven.

In the 20 minutes, each replica levelled off at about 620 MiB of memory and at most 405 MiB of disk. Feed servers rose to 900 MiB in 15 minutes, and by under 20 more in the last five. Their disks were not measured.

Under `tenfold`, the map first loads in 56 to 61 s. A restarted replica serves again in 27 to 29 s, and an emptied one in 39.
A plan for 2 million regions and 1,000 rules takes 1.4 to 3.5 s. One sink on two cores passes 250,000 changes of 300 bytes a second, and four pass 630,000.
From a store to the checkpoint, PostgreSQL takes 105,000 to 131,000 such changes a second, or 900 to 1,100 of 100 kB. MinIO takes 115,000 to 134,000, or 510 to 640.

## Beyond the rated load

| When | What happens |
|---|---|
| A million writes a second | Eight feed servers take 12 cores, and lag by under 1 s. A surge past their cores can take three times its length to clear. |
| Shards are cut anew, with over 75,000 changes a second each | Live subscribers can wait for seconds. |
| A feed server joins under heavy writes | With 500,000 regions on four cores, it serves after 1.5 to 5.2 s. Others lag by up to 1.2 s. |
| Eight feed servers start on 20 million regions | They are current after 11.2, 8.5 and 9.4 s, with 6,000 stores that have no disks. Those stores' ticks then take most of a core on each. |

## What a failure costs

Heartbeats go unacknowledged for 60 to 100 ms when the leader is killed. On v0.4.0, the last release on which the others were timed, that was about 0.3 s when it froze or was cut off, and 4 s when all replicas were killed for 1 s.

## Peers

Each system has three servers of 8 cores and 2 million regions, with no splits or feeds. Trials last 1 to 4 s, so the highest rates say little about a long run. Ranges are of three runs, and waits are medians.

| | Quarry | v0.5.0 | PD v8.5.2 |
|---|---|---|---|
| Heartbeats a second, at most | **5.2 to 5.3 million** | 3.5 to 4.1 million | 36,000 to 45,000 |
| The largest server's peak, MiB | **643 to 654** | 685 to 720 | 9,491 to 9,890 |
| No timestamps after the leader is killed | 72 to 88 | **47 to 80** | 12,400 to 14,200 |
| Single lookups a second | **365,000 to 394,000** | 300,000 to 315,000 | 116,000 to 136,000 |
| A lookup under a light mixed load | 1.0 | 2.3 to 2.4 | **0.54 to 0.60** |
| A timestamp under that load | 0.91 to 0.92 | 2.9 to 3.0 | **0.33 to 0.36** |
| A lone timestamp | 0.32 to 0.35 | 0.76 to 0.79 | **0.15 to 0.17** |
| Timestamps a second, from 200 clients | 124,000 to 139,000 | 75,000 to 77,000 | **189,000 to 247,000** |
| From 12 clients of 256 callers | **3.7 to 4.0 million** | 0.8 million | 2.5 to 3.7 million |

The two releases ran in turn. PD ran earlier, under the same driver, which is not in this repository. PD saves no heartbeat on a majority, and trusts a lease where Quarry asks a majority.

etcd does save each write on a majority. This is one run of each, in turn, with [etcd tuned](../measuring/peers.md):

| | Quarry | etcd 3.7.4 |
|---|---|---|
| Heartbeats a second with a p99 under 20 ms | 4 million | 59,000 |
| The largest server's peak, MiB | 772 | 2,916 |
| No acknowledgement after the leader is killed | 57 | 444 |

## On a fleet

These are single runs on [38 shared virtual machines](../measuring/fleet-v8.md), behind gateways. The *floor* is a probe that only forwards the same traffic and syncs it. Its p99 was 34 to 51 ms, and **every run was void.**

| Workload | Heartbeats | Their whole p99, over the floor's | Delivery of changes; lag |
|---|---|---|---|
| `tenfold` | 103 | 1.3 | |
| The same with feeds, 40 s | 59 | 1.2 | 196; 860 |
| `ingest` on 8 feed servers, 30 s, at 970,000 writes a second | 47 | 1.0 | 532; 938. Subscribers to every key had 10 s, in the simulator's own check |
| `zone` under TLS, 55 s | 108 | 2.0 | 4,400; 31,000 |

On a slower fleet, a cut of power to all replicas under `tenfold` lost nothing. They served again after 20 s.

## Sizing

| Regions | Heartbeats/s | A replica's peak | Give each replica |
|---|---|---|---|
| 2 million | 200,000 | 0.8 GiB, and 0.4 GiB of disk | 8 cores, 2 GiB; 3 GiB to outlast a store that [grows the map without end](../../docs/guarantees.md#departed-ids) |
| 20 million | 2,000,000, though not yet within 20 ms | 4.0 GiB, or 5.6 with keys of 100 bytes | 8 cores, 16 GiB |

Allow each replica and gateway one or two file descriptors for each client.

**Size the replicas' network by packets.** Each message brings in one or two, itself and the acknowledgement
of its answer. A store sends one message a tick, one for each split, merge or move, and up to ten a second for
its feed's timestamps. One that has no tick sends up to 170 a second at the rated load, so have stores report on a timer and
call `Flush`. Each lookup is a message to a follower. All send fewer when the network is slow.

**Add [gateways](../../docs/operations.md#gateways) when `quarry status` asks for them.** In `tenfold` on the fleet, eight took a third of a core each.

**Add learners**, as large as the voters, when lookups pass about 500,000 keys a second for each follower.

**Size feed servers by their links.** On a network like the fleet's, allow one for each 750,000 deliveries a second.

| Other limits | Cost | Reached at |
|---|---|---|
| Applying, on one goroutine | 130 to 140 ns a report in a benchmark of 20 million regions, and 175 to 195 in `tenfold` | 2.8 to 7.9 million reports a second |
| The leader's link | About 16 bytes a heartbeat, to each of two followers | 3.9 million a second on 1 Gbit/s |
| Memory | 230 bytes a region at the peak | 150 million regions in 32 GiB |

## Method

The single machines are virtual, with 32 AMD EPYC cores, 125 GiB and one virtual disk, on hosts shared with other tenants. The [simulator](../../docs/simulator.md) and the cluster share
the machine and its disk, over loopback, built with Go 1.26.8 on Linux. Each replica has 8 cores and its shipped defaults. The leader has to itself as many of them as the other processes can spare. Load is open loop: a wait runs
from the moment the work fell due. A workload ran for its whole length unless a time is given.

```text
bench/run                                    # the whole suite, three times
bench/run rated "faults --seed 7408"         # chosen runs
bench/run bench/{badday,wide,crowd}/*.json
bench/secured 1 map --duration 10            # the cost of TLS and of being watched
go test ./bench/calls -run '^$' -benchtime 100ms -bench .
bench/peers/run etcd; bench/peers/run quarry
```

`bench/placement` and `bench/sinks` have the planner's and the sinks' benchmarks.

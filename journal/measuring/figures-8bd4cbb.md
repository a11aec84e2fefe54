# The figures that were published for 8bd4cbb and 5e95b76

This is docs/performance.md as 5e95b76 had it. "This version" below is 5e95b76.

[This version](#this-version) has been measured only in part, and on a slower machine. **Every other section has figures of
commit 8bd4cbb or earlier**, from before the read budget, the fair queue and sharded feeds. There, `rated` saved 200,000
heartbeats a second for 2 million regions with a p99 of 8 to 10 ms in the worst 10-second window. The promise is 20 ms.

## This version

Each row is one run on machine D (see [Method](#method)), at a commit from f30f0c0 to dd72bf7. [The journal](overload-runs.md) has
every run with its commit, and some there are worse: `faults` had a lag of 1,180 and 3,981 before its last fixes, `rated` heartbeats
of 25 to 34, `firehose` deliveries of up to 23,069, and `takeover` heartbeats of 81. Latencies are the p99 of the worst
window, in ms. A *void* run's simulator was over 2 ms late itself; on D that includes 8bd4cbb's `rated` and `firehose`.
No run lost an acknowledged report or gave a wrong answer.

| Work | Heartbeats | Lookups | Delivery; resolved lag | A replica's MiB | Result |
|---|---|---|---|---|---|
| `map` | 5.7 | 5.0 | | 696 | Passes |
| `faults` | 10.1 | 16.8 | 105; 252 | 1,053 | Every limit held, but void: 2.3 ms late |
| `rated`, 20 s | 27.9 | 23.0 | 138; 228 | 822 | **Missed**, void. In 15 s, 8bd4cbb had 25.5, 15.0, 98; 208 and 622 |
| `firehose`, 12 s | 18.8 | 20.2 | 418; 1,114 | 782 | **Missed**, void. 8bd4cbb had 16.3, 14.1, 336; 639 and 619 |
| `fanout`, 15 s | 10.5 | 23.0 | 3,588; 3,670 | 857 | **Missed** in its first seven seconds, void |
| `routers` | 56.6 | 11% late or unanswered | | 867 | **Missed**, void: 45 ms late |
| `takeover`, 45 s | 41.5 | 57.6 | 3,801; 9,699 | 917 | **Missed**, void |
| `crowd`, 15 s | 97.8 | 3,080 | 158; 868 | 1,896 | **Missed**, void. Without its abusers: 17.9 and 11.5 |
| `bench/crowd/scan.json` without its abusers, 10 s | 2.0 | 2.1 | | 684 | Passes |
| The same with 64 clients scanning everything | 2.9 | 2.3 | | 722 | Passes |
| The same with a store that sends outdated whole-keyspace reports | 5.3 | 3.2 | | 696 | Passes |
| The same with a report that evicts a million regions | 6.0 | 3.9 | | 896 | Passes |

On separate 2-core machines, 1, 2, 4 and 8 feed servers held 15,000, 30,000, 60,000 and 120,000 narrow subscriptions, and
120,000, 250,000, 500,000 and 1 million writes a second. That was before [warm keys](../delivery/feed-shards.md), with which the last two rates missed
their limits in the first seconds. Warm keys are now off at that map's size, and the runs have [not been repeated](feed-scaling.md).

## Targets

Latencies are the p99 of the worst window, in milliseconds, one figure for each run. They are from
machine C; see [Method](#method). A *void* run is one whose simulator was over 2 ms
late itself: it counts neither as a pass nor as a failure, so its target is not met.

| Work | Target | Aim | Measured | Result |
|---|---|---|---|---|
| `rated`, heartbeats | passes, under 20 | 10 | 10.3, 9.79, 8.00 | Met; the aim in two runs of three |
| `map`, heartbeats | 5 | floor + 1 | 2.10, 1.63, 1.29 | Met, and the aim |
| `rated-ticked`, heartbeats | 5 | floor + 1 | 2.69, 1.70 | Met; the aim in one run of two |
| `map` for 20 s with 50 size clients, against none | within 1 | no difference | 1.54 against 1.34 | Met; 0.2 short of the aim |
| `tenfold` | passes | | 9.02, 7.71; and 266 in a void run of 40 s | Met in both full runs, with the simulator 1.7 ms late. **Missed** in the short one |
| Half of `tenfold`: a million heartbeats a second, 10 million regions, 60 s | | | 2.93 | Passes |
| `routers`, lookups | passes, under 10 | 3 | 12.9 (void), 16.8 (void), 4.96 | **Missed in two runs of three**, during the single lookups. Batches were under 5 |
| Size of a million regions, in process † | 5 µs | 1 µs | 2.6 µs; 0.7 µs for a repeated range | Met; the aim only when repeated |
| Sizes through the client, under load | 5 | 2 | `map` 2.27, 1.92, 1.71; `rated` 3.97, 3.60, 2.27 | Met at rated load; the aim in two runs of `map` |
| `fanout`: 15 million deliveries a second | passes | lag 250 | delivery 92; lag 195 | Met, and the aim |
| `firehose`: 200,000 writes a second | passes | lag 250 | delivery 118; lag 253 | **Missed**: void, 4.8 ms late. Every limit held |
| A feed server with 2 million quiet regions and one subscriber † | 0.25 cores | | 0.20 | Met |
| One feed server † | 400 MB/s out, 120,000 writes a second in | 1 GB/s | about 1 GB/s; 200,000 | Met, in separate runs |
| A replica's peak memory, 2 million regions | 1 GiB | 512 MiB | 622 to 674 MiB | Met; not the aim |
| The same, 20 million | linear | | 5.3 to 5.7 GiB | Met |
| The busiest replica's CPU on `map` | 4 cores | 2 | 2.76, 2.43, 2.23 | Met; not the aim |
| Under 20 ms again after the leader is killed | 2 s | 1 s | within 1 s in each run of `faults` | Met, and the aim |

† marks figures from an earlier version on A. The in-process size and the 1 GB/s were measured while A did other
work. No run gave a wrong answer or lost an acknowledged report.

`tenfold` has little room. The replicas use 9 of the machine's 32 cores and the simulator 13, and the goroutine that applies the log is
busy over half the time ([profile](../requests/tenfold.md#on-a-quiet-machine)). An earlier version never passed it on A or B.

## Other shapes

One 20-second run each of the workloads in [`bench/wide`](../../bench/wide), on C.

| Workload | Heartbeat p99 | Lookup p99 | Result |
|---|---|---|---|
| Aligned bursts | 8.2 | 1.9 | Passes |
| Five replicas | 1.5 | 1.9 | Passes |
| One hot range | 1.7 | 1.9 | Passes |
| Long keys | 1.3 | 2.0 | Passes |
| Ordered inserts | 1.6 | 1.8 | Passes |
| A thousand regions | 7.0 | 1.9 | Passes |
| Every subscriber, then every store, reconnects | 2.0 | 1.9 | Passes |
| Very uneven stores | 8.6 | 1.9 | Void: the simulator was 7 ms late with the largest store's bursts |
| Lookups of 10,000 keys, splits into 1,000 | 3.6 | 26 | **Missed**: such a lookup takes 12 ms at the median |

## Single calls

Milliseconds on an idle cluster of 2 million regions, with an earlier version on A. [`calls.csv`](../../bench/results/calls.csv) has all 117 cases,
on 1,000 regions too, and [the journal](calls.md) their method. A command takes 14 ms to start.

| Call | Go client | gRPC | HTTP/JSON | Command |
|---|---|---|---|---|
| One lookup | 0.45 | 0.47 | 0.66 | 15 |
| 16,384 lookups in one request | 25 | 56 | 336 | |
| Size of everything | 0.44 | 0.47 | 0.55 | 16 |
| Scan of everything | 1,053 | | | 2,847 |
| One heartbeat | 0.61 | 0.71 | | |
| Backup | 877 | | | 737 |

## Size queries and heartbeats

![Heartbeat p99 against size clients, for five designs](../../docs/sizes.svg)

| Design | Heartbeat p99 with 0, 4, 50 clients | Sizes a second with 50 |
|---|---|---|
| `index`: a separate index of sums, which ships | 5.2, 5.2, 5.4 | 27,099 |
| `inline-sums`: the same sums, updated while applying | 5.8, 5.3, 5.4 | 30,012 |
| `chunked-scan`: a scan, 1,000 regions a hold; gives wrong answers | 5.1, 8.4, 1,450 | 6 |
| `snapshot-scan`: a scan of a copy-on-write snapshot | 5.4, 6.7, 21 | 144 |
| `locked-scan`: a scan under the tree's lock | 6.8, 766, 2,212 | 16 |

Ten-second runs of an earlier version on B, nearly all void, so only the large differences stand. `snapshot-scan` is the median of three,
and the others are one run each. The [journal](../README.md) has the other trade-offs: the tree, the log, the wire and the feeds.

## What a failure costs

![Heartbeat and lookup p99 through the faults workload](../../docs/faults.svg)

`faults` passed three times out of three on C, with a heartbeat p99 of 4.3, 8.8 and 2.7 ms. The second run had `tick_ms` 0, and the
third five replicas. The plot is of the first, grace periods included.

| Event | Longest time without an acknowledgement, ms | Seconds with p99 over 20 ms |
|---|---|---|
| The leader is killed | 109, 50, 46 | 1, 1, 1 |
| The leader is frozen | 246, 247, 242 | 1, 1, 1 |
| The leader is cut off from its peers | 242, 251, 239 | 1, 1, 1 |
| A follower's disk is wiped | 6, 7, 4 | 0, 0, 0 |
| A follower's disk is rolled back | 23, 7, 7 | 0, 0, 0 |
| A feed server is killed | 4, 12, 6 | 0, 1, 0 |
| 30 stores are killed | 9, 9, 6 | 0, 0, 0 |
| A host of 75 stores is killed | 13, 5, 8 | 1, 1, 0 |
| All replicas are killed for 1 s | 3,029, 2,505, 2,026 | 4, 3, 3 |

On a busy machine, with one fault after another, a frozen leader has held writes up for as long as 1.3 s.

## TLS and monitoring

One 10-second run each of `map` on A, with an earlier version. All three passed.

| | Heartbeat p50; p99 | Busiest replica |
|---|---|---|
| Plain | 1.02; 2.38 | 2.48 cores, 627 MiB |
| Mutual TLS | 1.10; 2.18 | 2.67 cores, 676 MiB |
| Mutual TLS, every replica scraped each second, and a dashboard's requests | 1.07; 2.04 | 2.66 cores, 676 MiB |

## Peers

etcd is the peer that also saves on a majority before it acknowledges. It and an earlier version ran on B with the same
cores and load, 2 million regions, and etcd's best settings. Each ratio is Quarry's median against etcd's
best run. [`journal/measuring/peers.md`](peers.md) has the method and every run.

| | etcd 3.7.4 | Quarry | Ratio | Target |
|---|---|---|---|---|
| Heartbeats a second under 20 ms | 41,600; 70,000 in a 4-second trial | 4.0 to 4.76 million | 96×; 57× | 10×: met, and the aim of 40× |
| Size of a million regions (etcd only counts) | 250 ms | 0.6 ms | 410× | 2×: met |
| Listing a million regions | 1.9 s | 0.61 to 0.67 s | 3.0× | 2×: met |
| Lookups a second | 95,000 | 707,000 to 841,000 | 8.8× | 2×: met |
| Deliveries a second to 3,000 watchers | 2.34 million | 42, 30, 30 million | 13× | 10×: met |
| The same, with 100 writes to an etcd transaction | 14.8 million | | 2.0× | 10×: **missed** |
| Peak memory, etcd with its defaults; tuned | 1,015; 3,027 MiB | 629 to 632 MiB | 1.6×; 4.8× | Aim of 2×: **missed** against the defaults |
| Pause when the leader is killed, etcd's election timeout at Quarry's 240 ms; at 400 | 278; 430 ms | 5 to 32 ms | 10×; 16× | 2×: met |
| Pause when the leader is frozen, likewise | 315; 448 ms | 245 to 301 ms | 1.2×; 1.8× | 2×: **missed** |

PD and TiCDC were not run. PD neither replicates nor acknowledges a heartbeat, so its rates are not
comparable. TiCDC's published figures are up to 190 MiB/s a node, and about 60,000 rows a second a node
for its older design. [The journal](peers.md#pd-and-ticdc-as-published) has PD's, and the sources.

## On a fleet

To run a workload across machines, see [the simulator](../../bench/README.md#on-a-fleet). These figures are from shared AMD EPYC virtual machines, whose
processors differ by up to a factor of two. Their network is a user-space tunnel with a round trip of 1 to 2 ms. It passed 40,000 to 100,000 packets a
second into one machine, depending on the day and the number of peers, and the link between two machines sometimes stopped for up to a second.
Every run is in the [journal](fleet.md).

**No run lost an acknowledged report or gave a wrong answer. Only `fanout` kept every limit.**

**† marks figures from an earlier version**, with no gateways, a fixed election timeout, unpaced feeds and slower applying, on 8-core replicas. Fleets of 100 to 1,000 machines have
not been run since. The other figures are from 21 to 29 machines, with 5 cores for each replica and 2 for the rest. *Local gateways* are one on each store's and router's machine.

| Machines | Work and target | Result | Figure and cause |
|---|---|---|---|
| 22 | `rated-ticked` passes | **Missed** | Heartbeat p99 was 7.1 ms, but lookups reached 47 ms, and two feed servers' links were too few. With four, feeds held except in one window, in which an election took heartbeats to 655 ms |
| 22 | `rated` passes | **Missed** | 207 ms, and 17 to 26 in the other windows, with 100,000 packets a second into the leader. With local gateways, for 60 s: 12.4 ms, and only feeds missed, in one window |
| 22 | `faults` passes | **Missed** | 395 ms. The two worst windows had a link stop for 0.5 s. A follower's catching up cost 22 and 26 ms, and a late simulator 42 |
| About 100 | `fanout`: deliveries grow with feed servers, and the stores' work does not | Met † | 2.1, 4.2, 8.4 and 16.8 million a second on 1, 2, 4 and 8, within every limit for 20 s. The stores' processor time grew by 17%. Each server had 700 writes a second; the most that it holds was not sought |
| 22, not 100 | `routers`: lookups grow with learners, and heartbeat p99 does not | **Missed** | With 0, 2 and 4 learners heartbeat p99 was 9.5, 6.7 and 6.5 ms, but lookups were 197,000, 192,000 and 216,000 a second. The clients could not ask for much more |
| 600 stores | `rated-ticked`, then `rated`: heartbeat p99 under 20 ms | **Missed** † | 28 ms, with 10 windows of 12 under 20; and 274 ms. The leader's network was nearly full, and then full. Gateways are meant for this, and are untried at this size |
| 1,000 | `tenfold`: the same | **Missed** † | 83 s, with the leader's network full. The highest rate that held was 202,000 heartbeats a second, for 30 s |
| 21 | `tenfold`, with local gateways | **Missed** | Void: the simulator's stores were up to 1.1 s late. All 2 million reports a second were answered, with a p50 of 8.3 ms, and lookups and sizes kept their limits |
| 600 stores | The leader loses power: every count 0 | Met † | p99 was under 20 ms again after 15 s, and 24 to 46 ms from 3 s on |
| 600 stores | A third of the stores are cut off and come back: every count 0 | Met † | p99 was under 20 ms again after 2 to 18 s. The links took 16 s to reopen, so they did not come back at one instant |
| 22 | The cost of three zones, 2 ms apart | Measured † | None that could be told from the machines' noise |
| 22 | The cost of 0.1% packet loss | Measured † | Each window's p99 stayed as it was. The reports that are hit wait about 100 ms |

Cores and peak memory are the busiest replica's, from the operating system's accounts. The busiest replica's whole machine, tunnel included, used 2.3 to 2.7 cores in the runs without a †.

| Work | Store machines | Gateways | Heartbeats/s | p50 ms | p99 ms, median window; worst | Cores | Memory |
|---|---|---|---|---|---|---|---|
| `rated-ticked` | 8 | None | 202,000 | 3.1 | 4.6; 7.1 | 1.1 | 0.6 GiB |
| `rated` | 8 | None | 202,000 | 10.9 | 21; 207 | 1.1 | 0.6 GiB |
| `rated` | 8 | 7, on machines short of CPU | 202,000 | 10.7 | 35; 487 | 1.0 | 0.6 GiB |
| `rated`, 60 s | 6 | Local | 202,000 | 7.5 | 11.8; 12.4 | | |
| `faults` | 4 | None | 204,000 | 4.8 | 11; 395 | 1.1 | 0.7 GiB |
| Half of `tenfold`, 30 s, void | 13 | None | 1,008,000 | 11.1 | 48; 76 | 1.8 | 2.7 GiB |
| Half of `tenfold`, 30 s | 11 | Local | 1,008,000 | 4.9 | 11.5; 46 | | 2.7 GiB |
| `tenfold`, 30 s, void | 11 | Local | 2,016,000 | 8.3 | 909; 1,044 | | 4.3 GiB |
| `rated-ticked` † | 600 | None | 202,000 | 6.1 | Worst 28 | 1.4 | 0.7 GiB |
| `rated` † | 600 | None | 202,000 | 37 | Worst 274 | 1.3 | 0.7 GiB |
| A tenth of `tenfold`, 30 s † | 900 | None | 202,000 | 4.4 | Worst 15.5 | 1.3 | 0.8 GiB |
| A fifth of `tenfold`, 30 s † | 900 | None | 403,000 | 6.8 | Worst 40 | 1.5 | 1.1 GiB |
| Half of `tenfold`, 25 s † | 900 | None | 1,007,000 | 276 | Worst 1,163 | 1.7 | 2.4 GiB |
| `tenfold`, 60 s, void † | 952 | None | 2,025,000 | 47,710 | Worst 82,838 | 1.5 | 5.2 GiB |

Feeds also missed their limits with 200 and 600 store machines, at a delivery p99 of 0.8 and 1.5 s, on earlier versions with two feed servers.

| Fault, under rated load on 22 machines | Longest time without an acknowledgement |
|---|---|
| The leader is killed, frozen or cut off | 47, 262 and 257 ms |
| A follower restarts with an empty or old disk | At most 15 ms |
| All replicas are killed, for 1 s | 3.0 s |
| The leader loses power; all replicas do (earlier versions) | 259 ms; 2.0 to 3.4 s |

### Gateways on a narrow network

`rated` for 20 s on machine C, with 40,000 packets a second into each replica and gateway: `LOADS=8 bench/narrow 40000 GATEWAYS rated --duration 20`.

| Gateways | Heartbeat p50 | p99 | Lookup p99 |
|---|---|---|---|
| None | 32, 32, 32 | 74, 73, 83 | 57, 58, 64 |
| One beside each follower | 38, 39, 39 | 68 (void), 69, 68 | 62, 67, 63 |
| Six, apart | 7.5, 6.8, 6.8 | 18, 14, 15, all void (3 to 6 ms late) | 17, 12, 13 |

## Sizing

| Regions | Heartbeats/s | A replica's measured peak | Give each replica |
|---|---|---|---|
| 2 million | 200,000 | 0.8 GiB, and 0.4 GiB of disk | 4 cores, 2 GiB |
| 4 million | 400,000 | 1.1 GiB | 4 cores, 4 GiB |
| 10 million | 1,000,000 | 2.7 GiB | 8 cores, 8 GiB |
| 20 million | 2,000,000 | 5.7 GiB, and 3.1 GiB of disk | 8 cores, 16 GiB |

The last column is advice: 4-core replicas were run only once, at 2 million regions, and used 1.1 cores. Allow each replica and gateway a
file descriptor for each store, and a few more for each machine that runs a client.

**Size the replicas' network by packets.** Each message brings in one or two, itself and the acknowledgement
of its answer. A store sends one message a tick, one for each split, merge or move, and ten a second for
its feed's timestamps. One that has no tick sends over a hundred a second, so have stores report on a timer and
call `Flush`. Each lookup is a message to a follower.

**Add [gateways](../../docs/operations.md#gateways) when that is more than half of what a replica's machine can take.** Run one for each 20,000 messages a second, on 2 cores, and one
to spare. At that rate it used 0.3 to 1 core and 80 MiB, and sent each replica about 2,000 packets a second. Add learners, as large as the voters, when the followers run out of cores.

**Size feed servers by their links.** One made 2 million deliveries a second on 0.3 to 0.7 of a core, but on this network 1.5 million a second
lost packets, and 750,000 kept the limits in all but one or two windows of each run.

**Leave room.** Under overload clients send fewer and larger messages, the election timeout grows, and reads move to the leader if the followers stop answering them.

## The next limits

These are worked out from measured costs. Only the first is known to have been reached on a fleet.

| Limit | Cost | Reached at |
|---|---|---|
| The leader's packets, without gateways | 68,000 messages a second for `tenfold`, in up to 140,000 packets | Whatever the network passes; here, between a fifth and half of `tenfold` |
| Applying, on one goroutine | 275 ns a report, on A | 3.6 million reports a second |
| The leader's link | About 16 bytes a heartbeat, to each of two followers | 3.9 million a second on 1 Gbit/s |
| Memory | 300 bytes a region at the peak | 110 million regions in 32 GiB |
| The first load of a map | 3.6 to 6 µs a region | 72 to 130 s for 20 million, with the simulator's own setting up |

## Method

| Machine | Hardware | Floor p50 | Floor p99 |
|---|---|---|---|
| A | Virtual, 32 Intel Xeon cores (model 207), 125 GiB, one virtual disk | 0.78 to 0.88 | 1.20 to 1.39 |
| B | Virtual, 32 AMD EPYC cores, one virtual disk, on hosts shared with other tenants | 1.13 to 1.34 | 1.97 to 2.91 |
| C | Virtual, 32 AMD EPYC cores (family 26), 125 GiB, one virtual disk | 0.62 to 0.91 | 1.05 to 1.51 |
| D | Virtual, 32 AMD EPYC cores (family 26), 125 GiB, on a busy shared host | 1.13 to 1.28 | 2.17 to 2.66 |

The *floor* is a probe, not in this repository, that only batches 200,000 opaque heartbeats a second,
syncs them on two of three processes and acknowledges. No real service can be much faster. On B most
runs are void, so B serves for comparisons.

The [simulator](../../docs/simulator.md) and the cluster share the machine and its disk, over loopback, built with
Go 1.26.8 on Linux. Each replica has 8 cores and its shipped defaults. Load is open loop: a wait runs
from the moment the work fell due. Seeds are those of the [workload files](../../internal/sim/workload/workloads)
unless given.

```text
bench/run                                    # the whole suite, three times
bench/run rated "faults tick_ms=0"           # chosen runs
bench/run bench/wide/*.json
bench/run "map size_clients=0" "map size_clients=50"
CLIENTS="0 4 50" DURATION=10 experiments/sizedesigns/compare.sh >bench/results/sizes.csv
bench/series <report.json >bench/results/faults.csv
go run -C bench/plot .                       # both plots
go test ./internal/replica/regionmap -run '^$' -bench Map/SizeOfHalf
bench/run experiments/feedshapes/one-server.json
bench/secured 1 map --duration 10            # the cost of TLS and of being watched
go test ./bench/calls -run '^$' -benchtime 100ms -bench .
bench/peers/run etcd; bench/peers/run quarry
```

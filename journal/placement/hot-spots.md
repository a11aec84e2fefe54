# Finding and cooling hot spots

Nothing knew of load. Under Zipf writes on 600 simulated stores, the worst store served 2 to 2.5 times what the mean or its hottest key forces, and the planner saw an even map.

## Measuring

These were weighed by argument, and only the chosen ones built.

| Question | Chosen | Not chosen |
|---|---|---|
| How does a store count? | One random sample of its requests, halved whenever it reaches 2,048. Rates, hot regions, split keys, hot keys and the heat map all come from it. A call costs 7.7 ns on one core, and 4.5 ns on two | A counter for each region: the hottest is the most contended, and keys would still need sampling |
| Where is load kept? | In the leader's memory | The log: 600 reports a second of some kilobytes each, for what is measured again in 10 s |
| What has lasted? | A store gives by the lowest of its last three reports, and takes by the highest. After a move both are right at the first fresh report | A moving average, which lags after a move, so that the same load moves twice |
| What is the heat map made of? | 2,048 keys of equal load every 10 s, counted into any cut when it is asked for | Fixed buckets, which neither zoom nor follow the keys |

With 6,000 full reports (`BenchmarkLoads`, two busy cores), adding one takes 15 µs, listing the stores 2.7 ms, and a planner's 16,384 regions 34 ms. The hottest 20 took 45 ms while all
192,000 were sorted, and take 3.0 ms now. Reports were first kept as decoded, which added one in 1.8 µs but left the garbage collector a million objects.

## Planning

Each row is one run of `bench/placement/hot`: 600 stores, 2 million regions, 200,000 heartbeats and 120,000 writes a second, all on 8 cores. Times are from the load's move.

| Design | Skew, seed | Worst store over its due |
|---|---|---|
| After its 32 hottest regions, a store hands over any, at the mean load of the rest | 0.7, 1 | Still 2.18 after 120 s. One plan had 24,895 moves, at 200 a second, and every store that it touched was left alone until it ended |
| Stores also name the warm regions in their sample. The hottest moves go first, queued ones are dropped once their store is cool, and a taker is left alone only if it gains much | 0.7, 1 | Under 1.3 from 92 s. These four changes were not run apart |
| The same, with warm regions only from stores above 1.1 times the mean, and the last rule below | 0.7, 2 | Under 1.3 from 86 s |
| The same | 0.99, 3 | Under 1.3 from 65 s |

The wrong guess was that a hot store has hot regions to give. One with a key as hot as the mean must shed nearly all the rest, which is spread over thousands.

### Making moves stop

The model in `cooling_test.go` has 3% noise in each report. It was run on 9 and 30 stores, with 240 loads, counting those after which anything moved in the third or fourth minute.

| Evening out of leaders under load | Loads with late moves |
|---|---|
| May fill any store to 1.1 times the mean | Not counted: all six cases of the test failed. Each report that is low by chance lets a few more through |
| A store that has met that limit is closed until it is well below | 20 to 33, with the other rules as they were then |
| Serves only stores that lack load too. Stores that are nearly hot are cooled with the hot ones | 4 to 6 |
| **The same, and a store stops being busy at a lower load than it began** | 3, of 5 to 9 moves each, to cool a store |

The worst store was then within 1.18 of its due after two minutes, in all of those and in 24 loads on 150 stores. The model found two more faults.
A copy could replace only the leader, so with three zones a hot store could use a third of the others, and stayed at up to 3.6 times the mean. And evening out bytes gave a cooled store its load back, for ever.

### Late moves, and endless ones

Of 800 modelled clusters with random rules, cordons, drains and capacities, 22 moved something between their twelfth and sixteenth minutes. (Three made more than five moves, which is all that had been counted.)
Each of the 22 was then run for two hours more, to tell a late move from an endless one.

| Clusters | In those two hours | Cause | Outcome |
|---|---|---|---|
| 1 | 4 to 8 moves in every quarter of an hour | Two stores that nothing could cool traded a region. Sharing out compared one report of each, where all else gives by the lowest of three and takes by the highest | It now does so too, and that cluster moves nothing |
| 21 | 1 to 11 moves in all, and 18 of them none after the first quarter | By reading, a move that is wanted lacks only a little room, and each report is another chance | Left, as PL23 |

The wrong guess was that cooling and scattering undid each other for ever, since both were among one cluster's late moves. They did so once.

A third kind needed no load. On nine example stores that shared a disk, a region of 9 bytes got 50 orders in 75 s. Capacities waver there, and evening out took any gain above zero, as
[scattering had](placement-rules.md#what-a-second-tester-changed). Between unequal capacities it too must now gain half a region. The model had missed this because its capacities stood still.

With both changes, 19 of the 800 have late moves, at most nine. A cure would be to plan by the loads last acted on, until one has changed by more than chance can. That was not built: its margin
would come on top of the 1.2 at which a store is hot, and it should replace the margins above, not join them.

`bench/placement/hot` then ran twice with processes. Times are from the load's move.

| Run | Under 1.3 for good from | Moves | After those |
|---|---|---|---|
| Skew 0.8, on 16 cores of a busy machine; void | 104 s | About 14,000, until 109 s | None in 83 s |
| Skew 0.9, on 32 quiet cores; valid | 89 s | About 14,000, until 107 s | One plan of 52 at 167 s, and none in the last 67 s |

So the first target is met, and moves all but stop. The worst store rests at about 1.2, which is where a store counts as hot, so the late plan was presumably PL23's chance.

Not tried: cooling without a scan of the map, which 20 million regions need to be as quick, and counting a follower's work for writes.

### At 2 million regions

[`bench/placement/hot`](../../bench/placement/hot) puts 120,000 Zipf writes a second on 600 simulated stores with 2 million regions, and then moves them to other keys. Each row is one run, watched for 128 s
from that move. Everything shared 8 cores, so the simulator was too late to judge latencies, but it found no wrong answer. Simulated stores copy no data, and each region's load is one key, so none was split.

| Skew | Worst store over its due: at first | After two minutes | Under 1.3 from | Last move |
|---|---|---|---|---|
| 0.7 | 1.96 | 1.19 | 86 s | About 105 s |
| 0.99 | 2.24 | 1.20 | 65 s | About 110 s |

## Counting regions at risk

| Option | Verdict |
|---|---|
| Counts kept by the size index | Not built. They change with every rule and with each store's liveness, so each such change would need a scan anyway |
| The planner's figures | Not built. They are missing just when no planner runs |
| Every replica walks its frozen map for ever | Built first. It charges the main job even if nobody asks |
| **The leader walks it while somebody asks** | Chosen. It also replaces the scan for silent regions. A small map is counted for each call, so that its verdict is never stale |

## Many sizes at one position

`Sizes` holds the index's read lock for all its ranges. 10,000 random ones took 50 ms with 2 million regions and 89 ms with 20 million, on a busy core (`BenchmarkMap/TenThousandSizes`).
Applying never waits for that lock, but the index's worker does, and other size queries behind it. An index with frozen states would avoid that, and was not built.

## What the count and the sizes cost

One run of `map`, with three replicas and the simulator on 8 cores. That is too few for it to pass, and its windows vary more than either cost.

| Meanwhile | Replicas' cores | Heartbeat p99 by window, ms | Size p99, ms |
|---|---|---|---|
| Nothing | 2.97 to 2.98 | 12 to 26 | 11 to 34 |
| 10,000 prefixes about once a second | 2.91 | 17 to 24 | 28 to 43 |
| `quarry status` about once a second, so counts without end | 3.01 | 11 to 15 | 14 to 20 |

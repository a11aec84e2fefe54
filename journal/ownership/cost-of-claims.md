# What ownership, roles and the split of the state cost

Marks, peers' roles, the majority's clock and the split of the state machine all touch a heartbeat's path, and the fix for [stopping keys](../capture/stopping-keys.md) a change's.
On a busy machine, `BenchmarkContended` had come out lower in three separate comparisons, at about 4.2 million reports a second against 5.3. So whole clusters were timed.

30a1359 and f27000b9 ran alternately on a 32-core virtual machine that did nothing else, for 15 s each, with the full map and heartbeat rate and half the stores, routers and subscribers.
The seeds were 8001 to 8003. Waits are the worst window's p99, in ms, and a star marks a run that was void because the simulator was late.

| | 30a1359 | f27000b9 |
|---|---|---|
| `rated`: heartbeats | 9.2, 11.3, 10.2 | 8.8, 12.0, 10.3 |
| `rated`: lookups | 7.0, 8.3, 7.9 | 6.6, 8.6, 7.6 |
| `rated`: replicas' cores | 5.3, 5.7, 5.9 | 5.2, 5.7, 5.8 |
| `rated`: store hosts' cores | 5.4, 6.3, 6.4 | 5.5, 6.2, 6.2 |
| `firehose`: heartbeats | 5.6, 10.5\*, 7.1 | 9.4\*, 8.3\*, 6.0 |
| `firehose`: delivery | 110, 105\*, 105 | 107\*, 110\*, 102 |
| `firehose`: feed servers' cores | 3.1, 3.3, 3.3 | 3.2, 3.3, 3.2 |
| `firehose`: store hosts' cores | 7.2, 7.9, 7.9 | 7.4, 7.7, 7.6 |

No cost shows at this load. Nor does any gain from the [cheaper simulator](../simulator/simulator-cost.md), which f27000b9 has too: the eighth that it saved in small runs is not there at this size.

## With the short path and the handover

The same method, later, with [applying's](../map/applying.md) first two steps and the [handover](../consensus/slow-leaders.md) from a slow leader. The first set ran on a busy host, whose processors kept the machine waiting for
119 to 553 s in each run, so `rated` was repeated once. `takeover` had its full load for 45 s, on seeds 8101 to 8103. It caused no election.

| | 30a1359 | 7a626591, and a67df68f in the repeat |
|---|---|---|
| `rated`, busy host: heartbeats | 66.6\*, 35.3\*, 11.5 | 29.8\*, 29.3\*, 17.4\* |
| `takeover`, busy host: heartbeats | 893\*, 64\*, 72\* | 49\*, 30\*, 37\* |
| `takeover`, busy host: lookups | 465\*, 137\*, 175\* | 60\*, 45\*, 61\* |
| `rated`, repeated: heartbeats | 10.0, 8.8, 8.4, 8.3 | 8.5, 8.5, 8.4, 8.1 |
| `rated`, repeated: replicas' cores | 5.4, 5.3, 5.1, 5.1 | 5.1, 5.0, 5.0, 4.9 |
| `rated`, repeated: a replica's MiB | 660, 655, 637, 651 | 670, 669, 672, 672 |

The host was busier in each of the old build's runs of `takeover`, so no gain is claimed there.

# What a lookup or a timestamp waits for

## The problem

A lone lookup took 0.3 ms. Beside 25,000 heartbeats and 10,000 timestamps a second, each of 10,000 lookups took 2.4, and PD's 0.6. Nothing was busy: the rest was pacing that had been made for the rated load.

Each wait was found by taking it out. Runs are on a quiet virtual machine of 32 AMD EPYC cores, 8 for each replica and the driver, with 600 stores and 300,000 regions.
Waits are medians in ms, and each cell has three runs in turn.

| Build | Lookup, mixed | Timestamp, mixed | Lone timestamp | Thousand a second, 200 clients | Million, 12 clients of 256 callers |
|---|---|---|---|---|---|
| c2947a21 | 2.63, 2.33, 2.43 | 3.37, 2.94, 3.13 | 0.89, 0.82, 0.85 | 66, 75, 69 | 0.71, 0.81, 0.77 |
| No pause between barriers, direct writes, and [windows and shared requests](timestamps.md) | 1.22, 1.38, 1.29 | 1.23, 1.36, 1.29 | 0.34, 0.37, 0.39 | 105, 97, 95 | 2.3, 2.1, 2.1 |
| And loops rest in proportion to their load | 0.83, 0.84, 0.85 | 0.74, 0.72, 0.76 | 0.37, 0.35, 0.39 | 166, 172, 152 | 3.6, 3.5, 2.7 |
| That, without direct writes | 0.93, 0.90, 0.90 | 0.83, 0.81, 0.81 | 0.41, 0.40, 0.43 | 156, 157, 158 | 2.9, 2.9, 3.1 |
| That, with loops that never rest | 0.74, 0.77, 0.77 | 0.65, 0.68, 0.68 | 0.35, 0.36, 0.36 | 170, 175, 170 | 3.2, 3.1, 3.3 |
| That, with a goroutine for each 24 sockets of a sweep. Not kept | 0.82, 0.84, 0.83 | 0.73, 0.74, 0.75 | 0.36, 0.36, 0.39 | 168, 180, 168 | 3.0, 3.2, 2.8 |

| A lookup's 2.4 ms | | Now |
|---|---|---|
| The pause of 1 ms between barriers, which Go's timers round up, and the client's wait for its last answer | 1.05 | A batch begins at the end of a sweep, or with the last one's answer. |
| Two loops' rests | 0.55 | A loop rests by its load. Requests for timestamps count for none, since their senders wait |
| Waking a goroutine to write each Raft message | 0.07 | Whoever made a short one writes it directly, and never waits |
| Four hops, each of which wakes a thread, as for a lone call | 0.35 | |
| The barrier under way, the follower's applying, the budget's round and the driver's own lateness. Not timed apart | 0.4 | |

## What it costs at the rated load

Runs of `rated` for 8 s. Waits are the median and p99.

| Build | Heartbeats | Lookups | Replicas' cores | Store hosts; load workers |
|---|---|---|---|---|
| c2947a21 | 6.4/13.6, 6.1/11.5, 6.3/12.2 | 3.4/8.6 | 6.1, 6.0, 6.1 | 5.7; 3.9 |
| No pause between barriers, and the old rests | 6.2/11.7 | 2.3/7.3 | 6.5 | 5.6; 3.9 |
| Rests in proportion to the load, up to 100,000 a second | 5.8/10.9, 5.8/10.5, 5.9/10.6 | 1.5/5.8 | 7.4, 7.2, 7.3 | 6.8; 4.6 |
| By its square, up to 30,000, with the goroutines | 6.1/10.6 | 2.0/6.5 | 6.9 | 5.9; 4.3 |

**Wrong guess:** that a barrier with a third of the wake-ups could run at every sweep for nothing. So the readers' loop now keeps sweeps 1 ms apart from 20,000 requests a second,
and the main one 0.5 ms from 25,000. Below that, a rest falls with the square of the load. A second set of runs chose that:

| Build | Heartbeats | Lookups | Replicas' cores | Store hosts; load workers |
|---|---|---|---|---|
| ca630038, before all this | 6.1/12.4, 6.1/11.7, 6.2/12.2 | 3.4/8.9 | 6.2, 6.1, 6.4 | 5.4; 3.9 |
| The main loop's whole rest from 40,000 | 6.1/13.7, 6.2/12.7, 6.2/11.6, 6.0/10.9 | 2.4/6.9 | 6.3, 6.4, 6.3, 6.5 | 5.9; 4.3 |
| **From 25,000** | 6.1/11.8 | 2.7/7.3 | 6.0 | 5.5; 3.9 |
| From 15,000 | 6.0/11.6 | 2.9/7.4 | 6.0 | 5.5; 3.8 |

So `rated` costs what it did, and its target of 8 ms on 5 cores is still missed. Its profile is flat but for the kernel's TCP.

The same runs timed two more changes under the light load, with 40,000. A first run of each is left out of the table: its host was overloaded, and lookups took 2.7 to 3.4.

| Build | Lookup, mixed | Timestamp, mixed | Lone timestamp | Thousand a second, 200 clients | Million, 12 clients of 256 callers |
|---|---|---|---|---|---|
| ca630038 | 2.28 | 2.80 | 0.77 | 79 | 0.82 |
| With a crowd that waits on one channel, and not its contexts | 0.85, 0.85 | 0.77, 0.75 | 0.36, 0.34 | 148, 169 | 3.8, 4.2 |
| **And up to six answers written by whoever ends the barrier** | 0.84, 0.79 | 0.76, 0.72 | 0.34, 0.33 | 150, 167 | 3.8, 3.9 |
| And barriers that overlap after 0.1 ms, with a goroutine for each 12 answers. Not kept, since its cost in `rated` is not known | 0.76, 0.72 | 0.75, 0.73 | 0.35, 0.34 | 159, 165 | 4.2, 3.8 |

The targets are 0.6, 0.7, 0.35, 250 and 6, so only the lone timestamp meets its own. The crowd's driver spends 1.7 µs on each call, mostly in Go's scheduler, and nearly fills its cores.
A call of the 200 takes 1.2 ms through two loops, each of which reads its sockets one after another.

## `routers`

Without the pause, its p99 was 10.8, 10.0 and 8.5, against 9.0 and 9.2 before. The budget added a worker only for each millisecond of waiting work. With one for each 0.4 ms it is 7.5, 7.9 and 6.5, for 0.1 core more.
Those runs of 8 s have both phases in one window, where the batches outweigh the rest. By the second, batches fell from 9 to 6, but **single keys are still at 7 to 13, once 26,** and were at 9 to 11. So a whole run can miss its limit of 10.

## On a slow network

A batch may begin 1 ms after the last. At first only the replica's next event began it, and the leader's own then waited for the round of heartbeats under way. With a round trip of 6 ms, in virtual time,
the second of two calls took 9.7 to 11.7 ms. Now a timer begins it, if the last answer was slow, and the leader's round starts at once: at most 7 ms.

On six machines that were 2 to 10 ms apart, lookups through gateways took 19 to 25 ms, and size queries, which have the same barrier and no gateway, 6 to 9. The rest is one more hop and, by reckoning,
the client's and the gateway's waits for their last answers. That rule [saves packets](sending.md), and was left.

## Beside PD

PD v8.5.2 and Quarry in turn, three times, with 200,000 regions. Three servers shared 10 cores and the driver had 6, on a machine whose other 16 were overloaded, so read them as ratios.

| | Quarry | PD |
|---|---|---|
| Lookup, mixed: median | 1.13, 0.89, 1.47 | **0.66, 0.90, 1.22** |
| Its p99 | 4.6, 5.4, 5.8 | 6.1, 26, 46 |
| Timestamp, mixed: median | 0.92, 0.78, 1.16 | **0.43, 0.64, 1.00** |
| Lone timestamp | 0.36, 0.24, 0.36 | **0.24, 0.24, 0.28** |
| Thousand a second, 200 clients | 167, 147, 133 | 142, 143, 116 |
| Million, 12 clients of 256 callers | 3.4, 4.1, 2.8 | 2.3, 2.2, 1.6 |

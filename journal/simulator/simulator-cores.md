# Cores of their own for the simulator's workers

**`tenfold` and `takeover` are still void on 32 cores.** Giving the store hosts cores of their own, and one processor each, helped a little at a quarter of the size and not at full size, so it is
[a patch](../../experiments/simcost/own-cores.patch), on b6ffc080. Neither the load nor a check was lightened. *Late* is the stores' p99 lateness in ms, and *stolen* is in core-seconds. **Each full-size figure is one run.**

## What stands in the way

[At `tenfold`](../measuring/where-the-time-goes.md) a host takes 1.17 cores, and 0.72 of its threads wait for one, though a quarter of the machine is idle. No function of ours takes 4% of its profile.

| A host, from a profile on a fleet | Share |
|---|---|
| Handing regions to other hosts, with the syncs and goroutines that this takes | About 30% |
| Making, sending and answering reports. Half is the kernel's, for 8,000 messages a second | About 35% |
| The ledger | 15% |
| Go's scheduler | 12% |

One processor saves a third: 6.2 cores against 9.4. But that is 78% of it, and a host that falls behind takes its others back. The workload fixes the messages, and [bunching the handovers](simulator-cost.md#is-the-traffic-the-same) changes the traffic.
So a valid `tenfold` needs hosts about a quarter cheaper still, or more cores. The next thing to try is handovers as steps of the event loop, without goroutines, and twelve hosts.

## Placing

These took turns of 3 s in one run of `tenfold`, so one that fell behind spoiled the next. The leader had six cores to itself, and each worker of paced reads one.

| Each host's cores; processors | Late: best, median and worst second | Hosts' cores |
|---|---|---|
| One; two | 87, 449, 1,196 | 6.7 |
| One; four | 1,147, 1,421, 2,056 | 7.5 |
| One and a half; two | 4.2, 22, 134 | 8.5 |
| One and a half; four | 1.8, 6.9, 115 | 8.8 |
| One, and the shared ones; four | 3.2, 5.9, 8.3 | 9.5 |

| `takeover` for 21 s, with under 1 stolen | Late | Heartbeats | Lookups | Resolved lag |
|---|---|---|---|---|
| One and a half cores a host | **1.17** | 38 | 36 | 11,105 |
| One | 3.42 | 19 | 19 | 8,094 |

**So `takeover` can be made valid, but only with cores that the followers and feed servers need.** Those then had eleven, with the subscribers and the coordinator, and four limits were missed.

The patch gives each host a core, and four hosts one more, while the others fit in three quarters of the rest. A busy host runs on one processor, and has a second during a flush or a collection.

| | Before: late; hosts' cores; stolen | With the patch |
|---|---|---|
| A quarter of `tenfold` on 8 cores, 9 s, placed by hand on one core with two processors | 2.1; 1.5; 1 | 1.5; 1.3; 1 |
| Half of `tenfold` on 16 cores, 20 s, as the patch grew | | 2.3; 2.8; 4, and 2.8; 2.8; 7. The median second had 1.6 and 2.0 |
| `tenfold`, 40 s | 8.0; 9.2; 6 | 10.4; 8.0; 7 |
| `takeover`, 40 s | 16.9; 4.9; 161 | 8.2; 5.2; 106 |
| `twentyfold`, 20 s, on twelve hosts | | 2,802; 11.3; 93. Applying was 71% busy, and the leader fell behind too |
| `ingest` with 300,000 writes a second, 15 s | | 46; 8.4; 97. All were done, and feed servers took 7.0 cores |

The last three rows lost too much to the host to show anything. The largest `ingest` that is valid on one machine was not found, and `tenfold` with feeds was not run here.

On one processor and two busy cores, the ledger fell 7 s behind and the heap kept growing, so the patch then takes a second processor. Go's sweeper also kept the poller out for 10 ms.

## What was kept

| Change | Evidence |
|---|---|
| A wide subscriber's check fetches 32 buckets together | `BenchmarkSubscriber`, with a million changes unresolved, in turns: 215, 202 and 184 ns a change, against 69, 75 and 71. With 400, both take 34 |
| Short jobs run on goroutines that have run others | Growing stacks fell from 4.1% of a host's profile to 0.6%, in one run each |
| Each host's first flush comes at a random moment | All hosts opened a new log in the same second, at 2, 6, 14 and 30 s of a quarter of `tenfold`'s changes. Scaled up, that fits the seconds 15 to 18 and 38 in which the stores were 58 to 139 ms late. **That it caused them is not shown** |
| A host collects from five eighths of its room, not three quarters | The runtime had begun first, and so outside the host's turn, in two collections of three |
| The others keep half of the cores at least | Beside one replica on eight cores they had begun on a single one, and were 119 to 196 ms late in the first second, in four runs |
| A thawed host skips its missed turns by a search | Not timed |

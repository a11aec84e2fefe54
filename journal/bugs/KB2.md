# KB2: every kind of abuse at once takes heartbeats past 20 ms

**Found by** a model reading the project's records. **Still open.** [admission.md](../requests/admission.md) has two earlier remedies, and [busy-leader.md](../requests/busy-leader.md#crowd) the last.

**How it shows.** `bench/run "crowd --duration 10"`.

**Profile.** These are of the leader, at a tenth of the map and a quarter of the readers, on four busy cores.

| What | Found |
|---|---|
| Locks | Not the cause. In a trace of 4 s, applying waited 0.17 s for the tree |
| The scheduler | Goroutines waited 110 s for a core in those 4 s, so 27 were ready at a time. A quarter of that was readers that one read index wakes together, and a third gRPC's writers. The budget bounds what readers compute, but not how many are ready |
| Collections | 105 to 135 ms, every 2 to 3 s, of a heap of 340 MB. Over a third of the garbage comes of answering reports that are outdated |
| Applying | 16% of one core. A wide outdated report takes about 4 µs, and is priced at under 1 |

**Tried.** [A quarter of the leader's share for readers](../../experiments/bounds/quarter-reads.patch), with [four times the ballast](../../experiments/bounds/ballast.patch). These are alternate runs on 32 cores with a busy host, all void.
The second build also had the patches tried for [KB3](KB3.md), [KB5](KB5.md) and [KB8](KB8.md).

| Build | Heartbeat p99, ms | Lookup p99, ms | A replica's MiB |
|---|---|---|---|
| As it ships | 155, 257, 206 | 469, 75.8, 56.8 | 1,560, 1,494, 1,671 |
| With both | 82.9, 72.2, 45.8 | 190, 25.0, 154 | 1,575, 1,746, 1,678 |

It helps heartbeats, but they still miss by over twice, the memory is further past its limit of 1,536, and every reader of a leader would pay. It is not kept.

**Case.** None. The wait is in the scheduler's queue on full cores, which only a clock shows.

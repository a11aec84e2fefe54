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

## At v0.8.0

Alternate runs of 20 s on 32 cores, all void. Figures are the worst window's p99 in ms, and *stolen* is in core-seconds.

**It had not got worse.** The [131 ms](../requests/busy-leader.md#crowd) went with the change that was taken back.

| Seeds 101101 to 101103 | Heartbeats | Lookups | Stolen |
|---|---|---|---|
| v0.7.0, on its own simulator | 39, 101, 30 | 21, 41, 13 | Not recorded |
| d55206f4 | 40, 39, 50 | 30, 30, 28 | 7, 3, 12 |

Two changes followed, and were timed together. A leader whose live heap is over 320 MiB keeps 60% of that in garbage, not 100%. And gRPC connections that wait to be set up go ahead after 1 to 3 s, where all did after 3.

| Seeds 101401 to 101403 | Without | With |
|---|---|---|
| Heartbeats | Stopped at its time limit, on a busy host; 44, 45 | 51, 46, 45 |
| The fourth second | 83, 95 | 25, 40, 24 |
| Seconds over 20 ms, of 20 | 15, 10 | 20, 15, 16 |
| Largest replica, MiB, of 1,536 | 1,709, 1,689 | **1,471, 1,467, 1,522** |
| Stolen | 0.3, 0.4 | 1.0, 0.4, 0.3 |

**The memory now holds, and the fourth second is ordinary. Heartbeats gained nothing,** and somewhat more seconds are slow, as more collections would make them.

**What stands in the way.** Go's trace of the leader over 8 s, in one run with 24 stolen, had these stretches of over 3 ms:

| What | Found |
|---|---|
| Collections | Three, marking for up to 200 ms. Goroutines that write answers then waited for a processor 104 times, for up to 12 ms |
| Applying without a break | 329 times, for 1.5 s in all and up to 15 ms. The fair queue prices an entry at 1 ms, and lets four in |
| Writing answers | 138 times, for up to 10 ms |

The machine is also full: the simulator's stores are 5 to 8 ms late. Next I would charge a heavy store for the time that its entries took, and keep fewer goroutines for each gRPC connection: 5,800 of them have about 29,000.

**Tried.** [Collecting early](../../experiments/bounds/early-collections.patch), at 60% of the room, so that no goroutine has to assist. Its runs on 32 cores lost over a quarter of their time to the host, and showed only the memory: 1,512 and 1,577 MiB, against 1,639 and 1,700.
On 16 cores, one run had 46 ms against 57.

By a tester's reading, a large map's leader gets the 60% too, once its live heap passes a fifth of the map's memory. That was not run.

## Since then

[crowd-causes.md](../requests/crowd-causes.md) finds five causes, and has their fixes. The worst window is now 38, 30 and 28 ms, against 48, 50 and 50, all void. **It is still open.**

**Tests.** `TestReportsThatSearchTheMapGetFewerTurnsAndLessOfTheLog`, `TestOutdatedReportsAreAnsweredWithoutGarbageForEach`, `TestOnlyACrowdedLeaderStartsItsCollectionsAndLongBeforeTheGoal`, `TestReadersGiveWayDuringACollectionThoughNothingQueuesYet` and `TestASweepDoesNotQueueBehindAnEntry`.

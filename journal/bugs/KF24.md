# KF24: a long run at the rated load has slow windows

**Found by** a model reading the project's records. **The simulator's part is [fixed](../simulator/simulator-stalls.md#stalls-inside-a-host). The one [long run since](../measuring/where-the-time-goes.md#a-long-run-of-rated-ticked-at-516ae91b) missed too, on a busy host.**

**How it shows.** `bench/run "rated-ticked --duration 630"`. [One run of 20 minutes](../requests/slow-seconds.md#twenty-minutes-at-the-rated-load) had 42 ms in its worst window. Five minutes are too short to show it.

## The runs

They alternated, in two sets, on 32-core virtual machines that ran nothing else. **All twelve were valid.** Latencies are the worst window's p99 in ms, and a slow second has a heartbeat p99 of 20 or more.
Each had `GODEBUG=gctrace=1`. Its worst seconds were set beside every process's collections, the snapshots, the store hosts' new files, the disk's counters and the stolen time.

| Build | Seconds | Heartbeats | Slow seconds | Lookups | Delivery | CPU seconds | A replica's peak, MiB |
|---|---|---|---|---|---|---|---|
| 528707f1 | 125 | 6.6, 7.5, 4.4 | 1, 0, 0 | 8.0, 8.3, 6.0 | 116, 95, 93 | 2,375, 2,195, 2,194 | 616, 618, 613 |
| About cdbbc799 | 125 | 4.5, 4.6, 4.6 | 0, 0, 0 | 6.1, 6.1, 6.1 | 94, 96, 94 | 2,255, 2,223, 2,243 | 668, 660, 637 |
| 528707f1 | 300 | 9.7, 4.8, 5.2 | 0, 0, 0 | 10.2, 6.3, 6.4 | 141, 94, 93 | 5,480, 5,090, 5,076 | 630, 634, 627 |
| b516b870 | 300 | 4.9, 5.1 | 0, 0 | 6.4, 6.4 | 96, 94 | 5,317, 5,160 | 674, 701 |
| b516b870 | 630 | **22.7** | 7 | 6.6 | 209 | 10,732 | 663 |

The last run's first 300 s had at most 6, and so had all its other windows but one of 7.

## Its slow seconds

| Second | Heartbeats | Lookups | The simulator's lateness | Slowest sync | What else happened |
|---|---|---|---|---|---|
| 445 | 30 | 6 | 6 | 6 | Store hosts wrote Pebble tables, and 141 MiB were discarded |
| 454 | 46 | 6 | 20 | 5 | The same |
| 456 | 66 | 6 | 34 | 6 | The same, with 281 MiB |
| 457 | 50 | 6 | 24 | 6 | The same, with 141 |
| 462 | 79 | 6 | 42 | 7 | The same |
| 463 | 54 | 6 | 22 | 12 | The same, with 176 |
| 589 | 33 | 6 | 1 | 39 | A slow sync, which is not explained |

**Cause.** Six of the seven came as the simulator's store hosts flushed their memtables. They fill those at one rate, so all flush within 20 s. The simulator was then late itself, while the replicas' lookups and syncs were as usual.
A flush each 7.5 minutes would also give the two bursts of the 20 minutes.

Why a flush makes a host late is not shown. A host at this load has one processor, and its own long jobs rest every 0.2 ms for that reason. Pebble's do not.
So the next thing to try is that a host takes its processors back while Pebble flushes or compacts.

## Wrong guesses

- **Go's forced collection.** No process had one in any run of five minutes: a replica collects about every 8 s, a host every 17 and a feed server every 40. In the long run, one load worker had two, at 504 and 624 s, and neither second was slow.
  Those workers' heaps keep growing, so this is not ruled out for the later minutes. The nine seconds that were 120 s apart are still not explained.
- **BBR's narrow window, with a delayed acknowledgement.** The replicas' links were sampled 1,008 times in 150 s, at the rated heartbeats on four cores. One follower's link had that window once, with nothing waiting.

**Not done.** No run of the whole 20 minutes was made, nor one of 528707f1 for 630 s.

**Case.** None. A goroutine's wait for a processor has no order of events to assert, and shows only as a real latency.

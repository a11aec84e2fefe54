# The baselines

A baseline is the first commit measured that passed a workload at full length, unmodified and not void.
Both were taken on machine A of [runs.md](runs.md), whose floor had a p99 of 1.25, 1.08 and 1.04 ms.
Latencies are the worst window's p99, in milliseconds.

| Tag | Commit | Command | Heartbeats | Lookups | Sizes | Delivery; lag | Busiest replica |
|---|---|---|---|---|---|---|---|
| `baseline` | 7d9c180 | `bench/run map` (seed 1) | 1.56 | 2.11 | 1.94 | | 2.40 cores, 628 MiB |
| | | | 1.83 | 2.24 | 2.00 | | 2.45 cores, 625 MiB |
| | | | 7.20 | 6.98 | 5.09 | | 2.36 cores, 629 MiB |
| `baseline-feeds` | 63ac6ef | `bench/run rated-ticked` (seed 2) | 2.77 | 3.26 | 2.42 | 95; 206 | 2.30 cores, 630 MiB |

**Both come late, after nearly all the work on speed.** Every earlier full-size run was void, because the
simulator was late ([simulator-lateness.md](simulator-lateness.md)) or the machine was busy. So a comparison
with them can show that nothing was lost since, and little else. The gains are in each topic's own file.

`rated-ticked` failed three times at 81c0d39, just before, with 87 ms in its first window. The client's new
pacing remembered the slow round trips of the first load. 63ac6ef is the fix.

## Against the final version

`bench/run "map --duration 10"` on machine B, alternately. Heartbeat p99 in milliseconds:

| | First | Second | Third |
|---|---|---|---|
| `baseline` | 5.12 | 4.86 | 4.64 (void) |
| cb11f3c | 4.86 | 4.99 (void) | 5.41 (void) |

No difference shows beyond the noise. `baseline-feeds` was not run alternately. On machine A, 079fdaf gave
3.54 and 3.26 ms on `rated-ticked`, against its 2.77.

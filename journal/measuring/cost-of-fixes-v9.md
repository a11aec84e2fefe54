# What the fixes after v0.8.0 cost

The question was whether [the new rule for restarts](../consensus/running-only.md) loses anything or waits for an operator in `faults`, and whether the fixes so far slow heartbeats.

53a99d6f and 2b6cfa4c ran in turns by `bench/run`, on a virtual machine of 32 AMD EPYC cores that ran nothing else. These are all the runs, in their order. **`rated-ticked` was cut from 120 s to 60 s,** and `faults` and `rated` ran once, for lack of time.
Latencies are p50 and the worst window's p99, in milliseconds.

| Workload | Commit | Verdict | Heartbeats | Lookups | Sizes | Delivery, lag | Slowest sync | A replica's most cores, MiB |
|---|---|---|---|---|---|---|---|---|
| `rated-ticked` | 53a99d6f | Void | 2.13, 6.08 | 3.12, 8.83 | 1.97, 6.50 | 81, 237 | 24 | 1.88, 712 |
| `faults` | 53a99d6f | Void | 2.91, 13.31 | 4.35, **23.04** | 2.75, 15.36 | 82, 340 | 4,996 | 1.77, 898 |
| `rated-ticked` | 2b6cfa4c | Pass | 1.97, 5.09 | 2.99, 7.78 | 1.89, 5.70 | 34, 228 | 28 | 1.82, 675 |
| `faults` | 2b6cfa4c | **Fail** | 2.45, 8.32 | 3.60, **24.58** | 2.35, 11.58 | 67, 330 | 24 | 1.74, 900 |
| `rated-ticked` | 53a99d6f | Pass | 1.77, 4.61 | 2.67, 7.01 | 1.66, 4.70 | 31, 231 | 20 | 1.74, 654 |
| `rated-ticked` | 2b6cfa4c | Pass | 1.77, 4.02 | 2.69, 6.43 | 1.70, 4.74 | 32, 220 | 16 | 1.74, 661 |
| `rated-ticked` | 53a99d6f | Pass | 1.86, 5.50 | 2.82, 7.81 | 1.76, 5.18 | 32, 218 | 19 | 1.71, 698 |
| `rated-ticked` | 2b6cfa4c | Pass | 1.77, 4.29 | 2.66, 6.59 | 1.73, 4.86 | 38, 229 | 20 | 1.72, 648 |
| `rated` | 2b6cfa4c | Void | 6.05, 11.39 | 3.09, 8.16 | 1.97, 6.14 | 36, 234 | 16 | 3.12, 663 |

A void run is one whose simulator was over 2 ms late itself: 2.3, 3.0 and 2.6 ms. The host was busiest during the first two.

- **No run lost a write or gave a wrong answer,** and `faults` needed no vouch: in none of its events does a replica restart beside a dead one.
- **No cost to heartbeats shows.** The differences are within those between runs of one commit.
- `faults` missed the lookups' limit of 20 ms on both commits, in one window each. On 2b6cfa4c that is the window in which the leader is killed and returns, which had 12.4 ms on 53a99d6f. One run each cannot tell a cost from chance, and it was not traced.
- The pauses in acknowledgements, for the nine events, were 177, 322, 255, 32, 25, 16, 38, 35 and 2,672 ms before, and 67, 278, 276, 27, 14, 16, 36, 32 and 1,935 after.

# Where heartbeats wait on a bad day

**What ships:** a replica's threads ask the kernel for short turns, a gRPC stream's answers share a write, and simulated stores keep their processors through events.
[Handshakes](handshakes.md#idle-clients) and [overload](overload.md#one-core) have their own pages. **Takeovers and `crowd` still miss 20 ms.**

Figures are the heartbeats' p99 in the worst window, in ms. *Half* loads have half the stores, regions and rates, on 16 cores of a busy machine, where one build's runs differ by up to three times.

## Takeovers

At full size on 32 cores, in one void run each, `takeover` had 183, `zone` 247 and `stampede` 135.

**Wrong guess:** that a change of leader is too dear for the replicas. In half of `takeover`, each took 0.8 cores during the takeovers, and applying an eighth of that.
Feed servers took 5.1, store hosts 3.7 and the coordinator 1.3, which left one core idle. From its arrival to its answer, an entry's first report had a p99 of 13 to 22 on the leader, in seconds in which stores saw 63 to 225.

| Cause | Evidence | Change |
|---|---|---|
| A store host had one processor when the fault began, and again after it | Its collections then took 85 to 150 ms | A workload with events keeps them |
| A host's step did 256 takeovers for 256 heartbeats | Takeovers were two thirds of its loop | It does 32 |
| A replica's thread that wakes on a busy core waits for the next tick, and a report needs several such wakings | The simulator's own threads had asked for short turns, and the replicas' had not | They do too |
| Heartbeats wait behind their store's unanswered announcements | By reading | [Sending them past](../experiments/overload/heartbeats-past-announcements.patch) had 38 and 57, against 34 and 44, though with a busier host. Not kept |

The first three took half of `takeover` from 69 and 117 to 34 and 44, beside other changes to feeds and reads. The first two were not timed apart, and change only the simulator.
Stores are still 16 to 25 ms late there, with a collection of 40 to 100 ms about once a second.

**The map hears of some new leaders seconds late because the workloads say so.** `late_fraction` holds back one announcement in a hundred for up to 8 s. Once sent, their p99 was 26 to 41.

## Short turns

They give a thread no more time, and need Linux 6.12. These are single runs at full size, one after the other, so only their agreement is evidence. The host took more time from some of the first column's.

| | Without | With |
|---|---|---|
| `takeover`: announcements | 38.4 | 26.0 |
| `grpc-single` | 31.4 | 24.5 |
| `rated --secure` | 22.5 | 21.6 |
| `crowd` | 46.6 | 43.5 |

## Collections

In `crowd` and `grpc-single`, the slowest seconds are mostly those with a collection on the leader. In `crowd` one takes 120 to 200 ms, over 46 MB of stacks, and a trace had the log's goroutines ready for 50 ms without a core.
In `grpc-single` it takes 11 to 17 ms, of which two thirds is done by the goroutines that carry reports.

| Tried, on half loads | `grpc-single` | `crowd`, without feeds | Verdict |
|---|---|---|---|
| Short turns alone | 10.5 | 24.3 | |
| And 14 processors on the 8 cores | 14.1 | 36.4 | Worse, and up to 1.4 cores more |
| Or four times the garbage between collections | 50, with a sync of 102 | 22.8 | 350 to 480 MiB more, which `crowd`'s limit has no room for |
| **Ready answers share a write** | 10.2, 11.5, 10.6, against 17.8, 10.6, 16.1 | | Kept. Replicas took 5.1, 5.8 and 5.7 cores, against 5.8, 5.5 and 6.0. The 17.8 had slow syncs |

No source of `crowd`'s garbage is over a sixth of it.

## Where each stands

Alternate runs on 32 cores. *Without* lacks the short turns, the shared writes and the spread handshakes. Its host took more time in the first two pairs, so the last is the fairest.

| | Without | With |
|---|---|---|
| `rated --secure`, its first 10 s. All void, 2.8 to 6.3 ms late | 29.8, 20.2, 17.0 | 17.7, 18.4, 16.2 |
| Its lookups | 25.0, 12.2, 12.1 | 9.7, 10.7, 9.0 |
| `grpc-single`, 8 s. The first was void | 38.9, 29.2, 26.2 | 23.7, 21.1, 18.7 |

| One run | Heartbeats | Lookups | |
|---|---|---|---|
| `takeover`, 13 s round its event | 30.3 | 21.9 | Void, with stores 11 ms late and four cores idle. The lag was 9.9 s |
| `faults --secure`, its first 20 s | 6.5 | 12.6 | Void by 0.1 ms. Killing the leader no longer took any more cores. Before, 58 s of it had 11.8 and 22.4 |
| `slow-follower`, whole, on eight cores and a shared disk | 31.9 | 18.9 | Of its 26 seconds over 20 ms, 24 had a sync of 24 ms or more. Most came 5 s apart |

`zone`, `stampede` and `crowd` were not run again, nor any takeover under TLS.

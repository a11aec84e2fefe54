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
| Heartbeats wait behind their store's unanswered announcements | By reading | [Sending them past](../../experiments/overload/heartbeats-past-announcements.patch) had 38 and 57, against 34 and 44, though with a busier host. Not kept |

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

## A second look

One shortened run each on 32 cores. *Stolen* is the core-seconds that the machine's host withheld. *Late* is the simulator's own p99, which makes a run void past 2 ms.

| | Seconds | Heartbeats | Lookups | Late | Stolen | |
|---|---|---|---|---|---|---|
| `split` | 10 | 16.5 | 13.8 | 1.0 | 0 | Passed |
| `slow-follower` | 45 | 9.0 | 6.8 | 0.6 | 0 | Passed, on a disk of its own |
| `faults --secure` | 28 | 7.9 | 14.1 | 2.2 | 0 | Only the routers were late |
| `rated --secure` | 15 | 24.2 | 14.7 | 5.2 | 30 | |
| `grpc-single` | 10 | 28.4 | 15.9 | 1.6 | 5 | Its stores took 13.3 cores, with their sockets already on the event loop |
| `crowd` | 12 | 30.9 | 16.6 | 3.9 | 6 | 1,516 MiB |
| `stampede` | 18 | 40.5 | 70.1 | 11.1 | 20 | Lag of 12.3 s |
| `zone --secure` | 14 | 40.7 | 33.0 | 7.7 | 4 | It converged in 4.8 s |
| `takeover` | 13 | 118 | 88.6 | 86 | 42 | Lag of 10.0 s |

### Late beside idle cores

`rated --secure` was late with nine cores idle. In a trace of the kernel's scheduler under half of it, store hosts' threads waited for a core as long as they ran on one. When a wait of over 1 ms ended, four cores of 16 were idle on average.

| Half of `rated --secure`, one run each | Heartbeats | Late: stores; routers | |
|---|---|---|---|
| Nothing, twice | 25.5, 24.8 | 6.0, 7.2; 3.0, 4.4 | |
| Workers keep all their processors, twice | 16.9, 20.5 | 3.5, 5.4; 3.1, 4.0 | At full size 3.4 late, for a core more |
| And feed servers, subscribers, back-to-back readers and the coordinator at batch priority; at nice 10 | 17.2; 15.4 | 3.1; 2.7 and 3.0; 2.5 | It would slow the back-to-back readers |
| Or at idle priority | 12.3 | 2.9; 2.1 | Feeds missed |
| The leader's cores to itself | 18.4 | 5.7; 3.3 | |
| **A core to itself for each host and each worker of lookups** | 17.7 | 1.8; 1.6 | Valid. A second run had 103, with a sync of 72, and was 8.4 late |
| Both of those | 25.7 | 2.4; 2.3 | Lookups and feeds missed |

So [a patch](../../experiments/simcost/reserved-cores.patch) reserves a core for each worker that sends 15,000 messages a second, if that takes at most three eighths of the machine. A worker that outgrows it shares the others again. In `rated` that leaves each replica seven cores.

**It costs on a busy host.** While the host withheld 7 to 62% of the time, alternate runs had a median heartbeat of 138, 43 and 30 ms with reserved cores, and 11, 13 and 8 without.
Two to four times as much was stolen from the former, perhaps because the host puts off a core that never idles. All six were void, and missed.

**It is not kept.** It made no run pass [at full length](#at-full-length), busy hosts are common, and it takes a core from each replica that is being measured.

### Stores on gRPC

| Change | Hosts' cores, half; whole | Heartbeats, whole |
|---|---|---|
| Go's poller, and two goroutines for each store | 5.8 | |
| The event loop watches their sockets | 5.4; 13.3 | 28.4, with 5 stolen |
| **It sends and receives too** | 2.8; 5.9 | 55.6, void, with 26 stolen |
| **And reserved cores** | 2.5; 5.5 | 11.2, with none stolen |

Each heartbeat is still a message of its own, and the replicas took 7.9 to 8.1 cores throughout. **The gain is the simulator's:** its stores had probably been taking the leader's cores.
192 MiB more between the leader's collections showed no gain, at 35.1.

A sixth of the leader's garbage in `crowd` was lists of outdated reports, which are now passed on one by one. That was not timed.

### Takeovers again

| Half of `takeover`, one run each | Heartbeats | Lookups | Late |
|---|---|---|---|
| Before, while being profiled | 52.5 | 25.9 | 31.6 |
| **Hosts collect at 200% in place of 30%.** Stopping stores and learning news also yield, which was not timed apart | 30.1 | 25.1 | 15.7 |
| And seven cores for hosts and routers alone | 26.9 | 53.8 | 3.9 |
| Or all but those and the replicas at nice 10 | 15.9 | 13.6 | 5.0 |

Under the whole load with only the feed servers at nice 10, the takeovers' seconds had 24 to 27 ms, of which the leader took 9 to 11. That is not kept, since it only stands in for machines of their own.
What is left is a full machine: under half the load, feed servers take four of the 16 cores, and a host's loop spends 19 µs on each region. **The limit on lag cannot be met** while keys wait for their new leader's report,
since the workload holds some of those back until 14 s after the fault.

### At full length

**The short runs' passes did not hold.** These are one run each with all the changes above, the reserved cores included, on 32 cores. The host was busier during the first four: the same work took about a tenth more cores.

| | Seconds | Heartbeats | Lookups | Late | Stolen | Outcome |
|---|---|---|---|---|---|---|
| `rated --secure` | 120 | 37.9 | 16.9 | 2.5 | 104 | Void. Its first second had 94, and 17 others 21 to 34 |
| `grpc-single` | 30 | 35.3 | 13.4 | 2.9 | 7 | Void. Every host outgrew its reserved core |
| `split` | 30 | 29.1 | 18.3 | 1.3 | 0 | Missed, and sizes had 21.4 |
| `faults --secure` | 220 | 27.1 | 32.3 | 1.6 | 69 | Missed, with a lag of 9.0 s. Outside the graces, only its first two seconds had heartbeats of 20 or more |
| `takeover`, shortened | 13 | 173 | 19.6 | 7.9 | 0 | Void, with a lag of 9.8 s. The takeovers' seconds had 26 to 35 |
| `rated`, shortened | 15 | 9.4 | 6.0 | 1.2 | 0 | Passed |

The 173 is from the last second, in which the shortened run ends its fault. It was not traced. Nor was the lag in `faults`, which has a takeover too.
`rated --secure` passed only once, at 11.7 for 20 s with nothing stolen. A script had reserved the cores for that run, and let the replicas share all the others.

On eight cores of a busy machine, the whole of `slow-follower` was void, at 40.2 with many syncs of 20 to 70 ms. There the second in which the leader of 600 stores is killed had 35, 84 and 73 ms under TLS, and 47, 107 and 75 without,
in alternate runs. The last two under TLS were void.

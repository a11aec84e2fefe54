# The simulator's own stalls, and its cores

## The problem

On a bad day most runs were void, and the simulator was up to 134 ms late in their slow seconds. So no miss could be laid at the product's door.

I timed each step of a store host's loop by its parts: waking, the lock, heartbeats, held reports, tasks, timers and chores. A step over 6 ms late was logged, and one over 12 saved Go's flight record.
*An eighth* is one host with its full share of the load, one replica and one feed server, on four cores of a busy machine. *Full size* is 32 virtual cores that ran nothing else.
Waits are in ms, and are the heartbeats' p99 in the worst window unless stated. *Stolen* is in core-seconds. **Every figure here is one run.** Neither the load nor a check was lightened.

## Stalls inside a host

| Cause | Evidence | Change | By itself |
|---|---|---|---|
| A returning store released its lost regions under the host's lock, and a stopping one walked its own | The loop waited 15 to 23 ms for the lock, 25 stores in a row | Both go through their regions between heartbeats. All stores stop first, so they now stop together | An eighth of `third`: the second of the return had 88 and 38, and then under 6 |
| A host had one processor while Pebble flushed ([KF24](../bugs/KF24.md)) | With ten times the changes, it woke over 6 ms late 245 times in 70 s | It takes its processors back for a flush or a compaction | 39 times. The stores' p99 lateness went from 4.9 to 2.3, with a flight record running |
| Or while it collected, or copied a hot region's history | The rest of those 39 came with collections. Two hosts of `hot-range` woke late 132 times in 20 s | A collection takes them back too. **A host with a tick keeps them**, unless it takes 20,000 writes a second | `hot-range`: 16.9 before; 8.6 if each job takes them back; 4.2 and valid if they are kept. Those two include the next row |
| A small heap was collected twelve times a second, at 30% | The count of collections | The heap gets room for 4 s of garbage, up to 512 MiB | 26 collections in 17 s. A run with twice the writes had had about 190 |
| The journal of outages wrote its file under the lock that each takeover needs | By reading. A later record showed such a write taking 5.7 ms | The file has its own lock | Not measured |

Hosts without a tick still go to one processor. At full size, `rated` was 1.84 ms late so, and 2.03 and void with all four, for 0.6 cores more.

An eighth of `rated-ticked` ran for 540 s on both builds at once, on four cores that others shared, so both were void. The stores were 18.0 ms late before, and 8.6 after. That machine was too busy to show a flush.

**The report blamed the wrong lateness.** A second's figure was the larger of the stores' and the routers', though no heartbeat waits for a router. The stores' is now given apart.

## The lateness at `tenfold`

An eighth of it, by itself, was 1.0 ms late over 80 s and valid, and one step was late by 8. So no work of a host's own explains 134 ms, which was seen with the replicas at nice −15.
At full size the late steps were slow in every part alike: 181 ms in held reports, 160 for the lock and 65 in heartbeats. A quarter of `tenfold` with too few cores gave the same picture.
**So that lateness is a shortage of cores.** A host that is behind also costs more, since its steps leave the event loop and then share locks with it. What makes the peaks was not traced.

## Cores

The simulator now keeps every other process off the cores of whichever replica leads. [That had cut slow seconds](../requests/leader-stalls.md#each-change-by-itself) from 12 to 2.

| Full size | Others on all 32 | Off the leader's 8 |
|---|---|---|
| `takeover`, 24 s, void | 27.8, with 9 stolen | 19.6, with 3 |
| `rated`, 15 s, valid | 9.2 | 9.0 |
| `tenfold`, 50 s, void | Not run beside it | **1,081**, with 2 stolen. The stores fell a second behind, twice |

`tenfold`'s other processes take 19 cores on average, and 24 left no room for their peaks. `fanout` and `ingest` fill all 32. So the leader keeps only as many as leave the others three quarters full, by their mean over ten seconds.
That was meant to let it keep them through a takeover, and [does so only in part](#with-all-of-it). The report has a note when it kept fewer than all.

**A first version gave all eight back at once** when the others filled nine tenths of theirs. It would have done so just as a takeover began, and a second too late for `tenfold`.

## Takeovers

| `takeover`, 24 s, all void | Heartbeats | Lookups | Stores late | Delivery | Lag | Stolen |
|---|---|---|---|---|---|---|
| Others on all cores | 27.8 | 29.6 | 6.4 | 2,114 | 12,255 | 9 |
| The same, with feed servers and subscribers at nice 10 | 27.6 | 22.7 | 3.6 | 3,834 | 12,190 | 18 |
| **Off the leader's cores** | 19.6 | 34.3 | 6.8 | 2,507 | 12,190 | 3 |
| And feeds and subscribers on 14 cores only | 16.9 | 25.3 | 5.2 | 3,342 | 11,862 | 1 |
| Or at nice 10 | 15.6 | 27.5 | 4.5 | 4,784 | 12,059 | 4 |
| Or in the idle class, on any core | 10.6 | 11.6 | 2.8 | 11,731 | 20,054 | 6 |

The stores' return is no longer slow: its window had 7 to 10. **What is left is a full machine in the takeovers' five seconds.** None of the leader's stages is over 70% busy then.
In an eighth, each region that changes hands cost about 25 µs of its host, 30 of a feed server and 30 of the coordinator, whose twelve watches each get it. All three profiles are flat. At 80,000 a second, that is about seven cores.

Putting feeds last shows that the replicas hold 11 ms when they get their cores. It is [not kept](../../experiments/simcost/feeds-last.patch): it only moves the wait to the feeds, cannot be undone without privileges, and would starve them beside other work.

## With all of it

These are of a0e47b37, at full size, one run each. It also has other work on feeds, applying and snapshots. No earlier build ran beside them, and none gave a wrong answer.

| Workload | Heartbeats | Its other windows | Lookups | Stores late | The leader's own cores, at least | Stolen |
|---|---|---|---|---|---|---|
| `takeover`, whole, void | 23.3 | 4 to 9 | 33.8 | 4.4 | 5 | 12 |
| The same under TLS, 50 s, void | 25.1 | 5 to 9 | 38.7 | 5.9 | 2 | 7 |
| `third`, whole, void | 27.5 | 8 | 42.5 | 6.7 | 5 | 1 |
| `hot-writes`, 30 s, void | 23.7 | 14, 19 | 99.3 | 13.8 | 0 | 1 |
| `rated --secure`, 15 s, void | 24.1 | 16 | 22.3 | 5.8 | 1 | 41 |
| `rated-ticked`, 60 s, valid | 4.6 | 4 to 5 | 6.0 | 1.2 | 8 | 1 |

**The takeovers and `hot-writes` still miss 20 ms, and the simulator is still part of that.** In their slowest seconds the stores were 14 to 47 ms late, and the takeovers' slowest syncs took 14 to 27.
The leader's log was the only stage to hold anything over 13 ms. The leader also lost three to six of its cores in a takeover, so the mean over ten seconds is too quick. That may be why `takeover` had 19.6 with all eight.
Try a longer mean first, and then feeds and stores on machines of their own.

Earlier, on an experimental build, and off all eight cores, `hot-range` had 3.8 and was valid. `hot-writes` had 33.3 over 20 s, and `third` 19.2 with feeds at nice 10, both void.

## Workloads

[`bench/badday`](../../bench/badday) has the kinds of bad day that had none.

| Workload | Beside `rated-ticked` or `takeover` |
|---|---|
| `third` | A third of the stores are taken over in 3 s, and return with 660,000 old reports |
| `import` | A dozen splits into 2,000 to 16,000 pieces, all of the same 20 regions |
| `hot-writes` | 40,000 keys written a second, and 500 changes of shape, in 200 regions |
| `twentyfold` | `tenfold` with 4 million heartbeats a second |

**An import waited for its turn, and not for applying.** An eighth of it, with a split each second, had 13,566: a store's long splits were let in at 1 MiB a second, and its heartbeats waited behind them. [Splits in parts](../map/long-splits.md) have a larger allowance.
A host still stands for 35 to 60 ms while it makes such a split, which delays under a thousandth of a window's heartbeats.
But each piece counts as a report, so 20,000 in a window make the splits' own wait its p99. The `Reporter` took 11 and 12 ms to queue and encode 16,000 pieces, mostly in growing its buffers. With those sized at once it takes 4.3 and 5.3.

**Tests.** `TestTheEventLoopGoesOnWhileAStoreStopsAndReturns`, `TestAFlushTakesTheHostsProcessorsBack`, `TestASmallHeapGetsRoomForItsGarbage`, `TestTheLeaderHasToItselfTheCoresThatTheOthersCanSpare`, `TestBindMovesEveryThread`.

## A check that nothing was lightened

A model that wrote none of this read the changes, and ran one small workload with takeovers before and after them, once each. The limits were the same. It checked 187,935 and 190,124 reports,
33,037 and 35,427 outdated verdicts, and 9,878 and 9,842 changes.

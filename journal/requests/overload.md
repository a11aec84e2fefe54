# Falling behind must not make a report dearer

**What ships:** a reporter that is behind keeps one place in line for each region, and one message of heartbeats with the leader. Announcements and
other commands go ahead of heartbeats, in the reporter and on the leader. The log's pipeline is no longer than distance and disks need.

## The problem

`overload` offers replicas of one core more heartbeats than they can save. At first it offered 2.0 million a second. The cluster saved 1.9 million in
the surge's second second, and then less the longer it lasted: 1.07 million on average. Splits waited 7 s. Profiles of that run, and reading, gave these causes.

| Suspect | Finding |
|---|---|
| Coalescing | **The main loop.** Whenever a backlog had grown by half it was copied, with a new map of all of it. That and its garbage took 10 of a store host's 33 s, under the lock that answers need. So stores that were behind were slow to send |
| The window | A store kept 8 messages with the leader, where nothing can replace a stale report. For 6,000 stores that is 370 MB, against room for 48. The rest is refused, put back, sorted and sent again. This is arithmetic: 600 stores do not reach it |
| One line for everything | A split or a timestamp waited behind its store's backlog, 16 MiB on the leader and 4 MiB in the log. Meanwhile other stores' heartbeats of the new epoch are asked for in full |
| Handovers of the lead | None in any run |
| The fair queue | Not in the profile's first 90 lines |

That run also showed that the workload offered only 1.04 times the best rate. It now offers 5 million a second, fails if that is under twice the best, and fails if one lookup is refused.

## What each change gains

A surge of 4.5 million a second for 15 s, with 20 store hosts, on a virtual machine of 32 cores. Three runs each, alternately. The first of the old runs was void, its stores 4 s late.

| | Before | The reporter, and going ahead | And the shorter pipeline |
|---|---|---|---|
| Saved, millions a second | 0.59, 0.94, 0.74 | 1.36, 1.23, 1.27 | 1.07, 1.16, 1.36 |
| The best second | 1.07, 1.29, 1.21 | 1.88, 1.72, 1.66 | 1.47, 1.79, 1.79 |
| Splits, merges and moves: p99, ms | 6,980, 4,981, 6,554 | 459, 537, 492 | 381, 307, 245 |
| Lookups: p99, ms | 291, 285, 215 | 705, 518, 639 | 610, 815, 340 |
| Seconds until under 20 ms | 11, 3, 3 | 2, 2, 1 | 2, 2, 1 |
| A store host's cores | 1.04, 0.68, 0.75 | 0.49, 0.52, 0.50 | 0.54, 0.54, 0.48 |
| Its peak, MiB | 1,219, 751, 790 | 450, 438, 407 | 433, 413, 424 |

**The aim of 90% of the best second is missed:** 65 to 76%. The rate no longer sinks, but it swings by half every three or four seconds. That is how often the
log calls for a snapshot, which takes the same core, so I blamed those. **That is not shown.** On 14 busy cores, where the stores were 0.2 to 0.4 s late, one run
saved 66% of its best second, and one without snapshots 74%, at the same mean of 1.4 million. Snapshots were 8% of the leader's time. So they are not put off
under overload, which would lengthen the restart that may follow it.

**Lookups are slower,** though none is refused. My reading is that the leader now runs at full speed while a follower writes its snapshot, so that follower falls behind in applying.
In those two runs lookups had 479 ms with snapshots, and 233 without.

## Options

| Option | Verdict |
|---|---|
| Make the periodic pass cheaper | Not built. It keeps the newest report in the newest's place, so under a lasting overload some regions need never reach the front |
| Index every report by region, always | Not built: a map operation for each heartbeat on the usual path. Reports are filed only once one has to go out of turn |
| A store's waiting heartbeats go ahead with its split | Keeps every order, but 10,000 splits and moves a second would carry 5 million heartbeats with them |
| A second queue on the leader for what goes ahead | It would reorder messages of one sweep on an idle leader. Joining the first waiting entry in place of the last changes nothing until two wait |
| A window for the log that widens while entries get no slower | Built: `experiments/overload/timed-window.patch`. In a model with commits of 30 ms it stuck at three quarters of the rate, since a wide window never measures the unloaded time again. The probes between replicas already know the distance, whatever the load |
| Overload on two cores, by stopping a replica for 90% of the time | Failed: old and new both saved next to nothing, because other work had those cores too |

## What the path costs when nothing is behind

These are profiles of the leader on 14 busy cores, in cores. *A third* is `tenfold` with 2,000 stores and 670,000 reports a second. `rated` ran without its feeds.

| | A third | `rated` |
|---|---|---|
| All of the leader | 1.44 | 1.67 |
| Writing answers, which is the kernel's TCP | 0.34 | 0.79 |
| Reading sockets | 0.08 | 0.14 |
| Screening, queueing and gathering | 0.08 | 0.08 |

So the path's own code is a twentieth of the leader, and only fewer messages would save much. [The rule for sending](sending.md) trades those against waiting, and is unchanged.
In a store, `Heartbeat` took 150 ns at a third. At `rated` it took 360, half of it a cache miss to compare the region's keys.

Screening now skips over numbers instead of decoding them: 20, 28 and 32 ns for a heartbeat against 36, 34 and 70, alternately on busy cores (`BenchmarkScreenReports`).

**Applying paces the first load.** Four million regions took 23 s: 2 to open the hosts, 17 at 240,000 a second with the applying goroutine 82% busy, and 4 for the simulator
to get ready afterwards. Clients' sockets took a quarter of a core meanwhile.

## What a second reader found

A model that wrote none of this ran twelve stores that split, merge and flood against three replicas on two cores, and compared the map with their truth after each round.

| Fault | Seen | Mend |
|---|---|---|
| A short split passed its store's long one on the leader. Only the new client held it back | With clients of 30a1359 and no failure: 61 times in 20 s, and 6 sizes lost | The leader counts each sender's waiting announcements, and the client's rule is gone. A flag by which clients ask to go ahead would be refused by earlier leaders |
| At counter 0, an announcement passed its region's heartbeat, which would be saved over it | By reading, and in a test of the client | It waits for that answer, as an unmeasured report does |
| Replaced reports were kept in the order in which they came back. After an invalid report, an old one was sent in place of the newest | 30 wrong sizes in 20 s of pauses | They are kept in the map's order, with the newest size |

Two losses outlasted those mends. A size that an invalid report had replaced was sent too late, if an unmeasured report shared the invalid one's message.
And nine invalid reports in a row pushed the valid one out of the eight that were kept.

**So the rule changed.** All of these came of replacing first and undoing it after a refusal. Now a report replaces another only if they differ in nothing for which the map refuses one,
and nothing is ever undone. Only the tags of replaced reports are kept. Checking reports at the door would not do, since a wrong range or an unknown learner shows only against the map.
The price is that a region of over 2 GiB is not coalesced while it grows, since its store may be at its limit. One refusal is not foreseen: that of a map whose sizes total 2^64, which takes hundreds of lying stores.

**`overload` as committed** was run once, on 14 cores of a busy machine. It was void, with stores 3.5 s behind. Of 5.0 million reports a second it saved 1.20, or 70% of its best second.
In the surge, announcements had a p99 of 373 ms, and lookups 1,401 ms and at most 2,332. None was refused, and no answer was wrong. After it the worst window's heartbeats had 305 ms, in a run whose slowest sync took 549.
The 20 hosts' peaks came to 41 GiB.

## One core

In a surge, the leader's one core was a quarter idle, while a commit took 70 ms. With one processor, Go gives the index, a snapshot and applying 10 ms each, reads no socket meanwhile,
and keeps the processor for a while in each sync. So the pipeline's bytes capped the rate. These are single runs of 8 s at 3.6 million reports a second, on 16 cores of a busy machine.

| | Saved, millions a second | Of the best second | Lookups; announcements: p99, ms |
|---|---|---|---|
| Before | 1.28 | 71% | 285; 216 |
| [Short turns](bad-day.md#short-turns) | 1.12 | 73% | 289; 291 |
| A pipeline of 2 MiB | 1.40 | 79% | 457; 430 |
| Snapshots get an eighth of the core, not half | 1.42 | 74% | 338; 227 |
| **Three processors on the core, with short turns** | 1.75 | 88% | 100; 118 |
| And the eighth | 1.62 | 85% | 114; 122 |
| And the longer pipeline too | 1.97 | 79% | 639; 206 |
| Alternately: before | 1.37, 1.23, 1.34 | 70, 79, 81% | 258, 328, 414; 305, 322, 260 |
| As it ships, with readers' shares still those of one core | 1.59, 1.60, 1.74 | 88, 77, 84% | 124, 167, 553; 179, 179, 160 |

Each replica is still bound to one core, and took at most 0.88 of it in the last run. Two cores get three processors too, which was not timed.

On 32 cores, the first 45 s of `overload` were valid, and held every limit but one. **It saved 79% of its best second, against the 90% wanted:** 1.34 million a second. Lookups had 236 ms, and heartbeats were at 8 ms
a second after the surge. The largest of the 20 hosts peaked at 549 MiB. Store hosts run on the replicas' cores too, which may be some of the swing.

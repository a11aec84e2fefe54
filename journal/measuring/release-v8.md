# The last runs of v0.8.0, and its release

These are behind [the manual's figures](../../docs/performance.md). Waits are in ms, and are the worst window's p99 unless stated.

## Beside v0.7.0

Each release ran its own simulator, in turn with e305841f, on 32 cores that did nothing else. A star marks a void run. No run missed a limit.

    bench/stages/run 9421 rated --duration 20       # and rated-ticked, on ff417eab
    bench/stages/run 9311 bench/badday/failover.json   # on c126f0b0

| Workload; seeds | Release | Heartbeats | Their median | Delivery | Lag | Replicas' cores | Peak MiB |
|---|---|---|---|---|---|---|---|
| `rated`; 9421, 9423, 9425 | v0.8.0 | 11.0\*, 9.9\*, 11.1\* | 5.9, 5.8, 5.9 | 42, 35, 35 | 223, 230, 233 | 6.5, 6.4, 6.6 | 652, 659, 704 |
| | v0.7.0 | 16.8\*, 11.3, 10.8\* | 6.2, 5.8, 6.0 | 97, 96, 97 | 270, 283, 261 | 6.2, 6.1, 6.4 | 700, 667, 632 |
| `rated-ticked`; 9422, 9424, 9426 | v0.8.0 | 4.1, 4.3, 4.7 | 1.9, 1.8, 1.9 | 37, 31, 32 | 224, 216, 224 | 5.1, 5.1, 5.1 | 657, 675, 646 |
| | v0.7.0 | 4.6, 4.7, 4.7 | 1.9, 1.8, 1.9 | 98, 93, 94 | 258, 257, 266 | 4.8, 4.7, 4.8 | 652, 685, 672 |
| `failover`; 9311 to 9313 | v0.8.0 | 6.0, 3.8, 4.0 | 1.9, 1.9, 1.8 | 42, 35, 32 | 216, 217, 225 | 5.0, 5.0, 4.9 | 699, 696, 688 |
| | v0.7.0 | 5.1, 4.8, 4.4 | 1.9, 1.9, 1.8 | 91, 91, 90 | 264, 261, 270 | 4.8, 4.7, 4.7 | 674, 692, 673 |

- **Only delivery and lag gained.** The heartbeats' ranges overlap, as do the pauses after a kill and a freeze. Lookups are about half a millisecond slower under `rated-ticked`.
- **`rated` was void all three times,** with only 0.5 to 1.8 core-seconds stolen. The reasons were not printed. The whole machine worked a fifth harder than under v0.7.0, 1,390 core-seconds for 1,160, so the likely one is that the simulator is later beside the quicker feeds.
- Each run of v0.8.0 was a program installed outside any checkout: from the release folder for the first and third seeds, and from a clone for the second. Earlier, on 16 cores, both ran `rated` with no wrong answer, but void and at 67 and 73.

`tenfold` and the long run are in [where-the-time-goes](where-the-time-goes.md). The manual's other workloads ran on earlier builds of this release: see [the page as it was](figures-v6.md), [slow-syncs](../requests/slow-syncs.md), [KB2](../bugs/KB2.md), [KB5](../bugs/KB5.md), [KB8](../bugs/KB8.md), [takeovers](../capture/takeovers.md), [ZN1](../bugs/ZN1.md), [RS8](../bugs/RS8.md), [feed-overload](../delivery/feed-overload.md), [yielding-to-a-queue](../delivery/yielding-to-a-queue.md) and [fleet-v8](fleet-v8.md).

## Each interface

The manual's table is one run of [`bench/calls`](calls.md) on ff417eab, with `-regions 2300017 -seed 7701`, on the same machine. It also read 2 and 1,000 values of 100 kB:

| | Go client | gRPC | HTTP | `watch` | Folder | Webhook | Kafka's stand-in |
|---|---|---|---|---|---|---|---|
| Plain | 15; 100 | 11; 453 | 4.3; 328 | 40; 583 | 69; 618 | 68; 794 | 75; 777 |
| With previous values | 12; 326 | 11; 1,504 | 4.8; 855 | 53; 914 | 92; 929 | 68; 1,078 | 72; 1,161 |

The small backlog of the Go client probably includes the wait for the first resolved timestamp, since it is read first. `quarry status` took 1.6 s once. On a busy machine it took 1.8 s on a new map and then 0.12 three times, which fits the first count of the regions.
The widest gaps that are left are previous values, at 26 times a plain feed in Go, the whole map over HTTP, at 4 times frames, and the contents of every key, which take 2.5 s for 2.3 million empty regions.

## Beside PD

PD v8.5.2 was built from its repository, unchanged but without its dashboard, and had its best known settings. Its module is not served by the Go proxy here, so it could not be built on the idle machine.
The runs had 16 cores of a machine whose other 16 were overloaded: 4 for each server and 4 for the driver. Quarry was c126f0b0. PD's third run was stopped, because it shared its cores with other work.

| | Quarry | PD |
|---|---|---|
| First load, s | 6.6, 6.5, 6.3 | 79, 106 |
| Heartbeats a second at saturation | 7.2, 5.9, 5.1 million | 37,100, 30,300 |
| Thousand lookups a second, single | 531, 324, 394 | 87, 109 |
| Million, in batches of 128 | 4.5, 3.6, 3.4 | 0.15, 0.19 |
| A lone lookup's median | 0.27, 0.36, 0.26 | 0.49, 0.43 |
| A lone timestamp's | 0.21, 0.34, 0.38 | 0.26, 0.21 |
| Thousand timestamps a second, 200 clients | 210, 143, 131 | 82, 88 |
| Million, 12 clients of 256 callers | 2.1, 2.4, 1.9 | 1.2, 1.5 |
| A lookup's median beside 25,000 heartbeats a second | 0.87, 1.25, 1.16 | 4.0, 4.8 |
| Scan of a million regions | 428, 359, 304 | 4,283, 3,636 |
| Largest server's peak, MiB | 636, 661, 606 | 8,509, 7,246 |
| No timestamps after the leader is killed | 109, 166, 154 | 13,715 |
| Core-seconds stolen, in about 20 s and 200 s | 1, 7, 9 | 55, 45 |

**Four cores cost PD more than Quarry.** Its leader was full in the mixed load and with 200 clients, both of which it won [with eight](figures-v6.md#peers). So those rows are not in the manual.

## The upgrade

[`rehearse.py`](../../experiments/upgrade/rehearse.py) follows [the manual's steps](../../docs/upgrading.md) with nothing but the programs' commands and HTTP.
It starts three replicas, two gateways, two feed servers, two planners, six stores, a lone sink and two that share a subscription, all of e305841f, and an old `quarry watch` that is never upgraded. Twelve writers put and read back while the planner splits and moves regions.
It upgrades two replicas, takes one back, and then upgrades everything in turn. Every confirmed write must be in all three feeds, in its key's order and before its marker, and every key must end with its last value.

| Build | Stores | Confirmed writes: plain; under TLS | Missing | Longest wait for any write, s |
|---|---|---|---|---|
| 72f0b0a9 | `node` | 11,231; 9,994 | 0 | 0.41; 0.37 |
| | `raftstore` | 11,832; 10,500 | 0 | 0.12; 0.25 |
| 5154b24d | `node` | 10,856; 9,537 | 0 | 0.33; 0.43 |
| | `raftstore` | 4,867; 4,581 | 0 | 0.38; 0.43 |
| 69eb1dfd | `node` | 29,671; 26,645 | 0 | 0.41; 0.41 |
| | `raftstore` | 17,982; 17,174 | 0 | 0.15; 0.21 |

The machine was overloaded, so that is only 40 to 410 writes a second. The cluster's version rose after the last replica, and the old sink of the pair exited, as the manual says.
For more load, [`under-heartbeats`](../../experiments/upgrade/under-heartbeats) upgraded the replicas to c980f568 under the old simulator, with 40,000 heartbeats a second, and no TLS.
It checked 2.4 million reports, 600,000 lookups and 1.2 million changes, and none was lost or wrong. It sets no limit on waits, and the run was void, since the routers were 8 s late on that machine.

The data folders and backups of all 14 samples open. That of format 8 was made again after the last change to the state.

## The last changes, tried by a tester

The tester is a model. It ran 3fbb678c on six cores that full CI was also using, with data in memory, so the waits are rough. It saw no loss and no wrong answer.

**Readers over HTTP,** whose charge fell from 100 to 40 ns a byte. The leader had three cores, 300,000 regions and 30,000 heartbeats a second, which alone took half a core. Each crowd lasted 7 s, and retried 10 ms after a refusal. The builds took turns.

| Crowd | Build | Leader's cores | MB/s answered | Peak MiB | Heartbeat p99 of the median second, ms |
|---|---|---|---|---|---|
| 64 scans | 3fbb678c | 0.79, 0.81, 0.86 | 26, 28, 27 | 281, 280, 274 | 5.9, 5.8, 12 |
| | d55206f4 | 0.91, 0.95, 0.88 | 12, 12, 12 | 279, 281, 287 | 7.5, 5.6, 15 |
| 200 watches | 3fbb678c | 0.73, 0.75, 0.80 | 12, 12, 10 | 313, 315, 320 | 2.4, 3.3, 3.8 |
| | d55206f4 | 0.80, 0.86, 0.83 | 6.6, 6.8, 6.9 | 312, 312, 336 | 5.2, 4.6, 5.3 |
| 32 lookups of 16,384 IDs | 3fbb678c | 1.01, 1.12, 1.07 | 13, 16, 14 | 314, 324, 315 | 14, 4.6, 16 |
| | d55206f4 | 1.13, 1.25, 1.17 | 7.7, 8.5, 7.7 | 318, 314, 358 | 24, 15, 10 |
| 512 such lookups | 3fbb678c | 1.67, 1.97 | None | 348, 360 | **41, 21** |
| | d55206f4 | 1.53, 1.63 | None | 341, 351 | **41, 37** |

So the lower charge did no harm that these runs could show. They do not show P11 either: the worst window of the first three runs was 39, 13 and 27 ms, against 35 (void), 12 and 28. Three more pairs, of lookups and a mixed crowd, gave 36 (void), 31 (void) and 4.4, against 23 (void), 29 and 6.8. Even without readers, some seconds passed 20 ms.

**The crowd of 512 breaks P11 in both builds.** It drew 7,000 to 11,000 refusals a second and no answer, while the simulator was at most 7 ms late. One of the older build's runs was void. Three more runs of 3fbb678c gave 25, 26 and 28 ms, with one answer in all. The same crowd gave 4.6, 7.3 and 2.7 when it waited a second after each refusal.
In a profile, 30% of the leader's time went to `net/http` discarding the unread bodies of requests. It has no case yet.

**Yielding outlasts a surge.** A follower that ran a quarter of the time was restarted while the leader took 150,000 to 440,000 reports a second.

| Then | The leader |
|---|---|
| The follower is killed, three times, or frozen, once | Stopped yielding in 1 to 3 s |
| The load falls to 20,000 a second | Had caught up in 3 s |
| It falls to 100,000, and the follower gets its full speed | Had caught up in 2 s |
| It falls to 100,000, twice | **Still yielded after 22 s,** and mostly took 60,000 to 90,000 a second, with waits of up to 140 ms |
| For comparison, 100,000 with no surge before | Never yielded, and waits during the replay were at most 13 ms |

That is the rule of [KC17](../bugs/KC17.md) as written: it goes on until the member serves.

**Backups.** All 134 that reported success restored: in a row, four at once, through a slow pipe and one that stalled for 15 s, during 23 freezes of replicas, and with the leader frozen throughout. One was also started, and had its 300,000 regions. Of 25 that got Ctrl-C, 9 had finished, and 16 failed and left the earlier file whole.
Another 434 restored while the leader was killed ten times and frozen once. With its replica frozen in mid-stream, a backup went on after 4 or 5 s and restored, or failed after 20 s. With that replica killed, it failed at once.

**Cordons,** on three `raftstore`s under writes. A store that was killed or frozen was refused after 29 s, naming `--trust-map`, and passed with it in 7 to 8 s. One cut off from its peers passed either way, in 4 to 7 s. A second store never passed meanwhile, with or without the flag. All 7,334 confirmed writes were read back.

**The demo** did what the quick start says. Its dashboard followed a frozen replica and its return, but once blamed TLS for it, in a cluster without TLS.

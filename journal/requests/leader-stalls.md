# What stalls the whole leader

**The leader's threads wait for a core behind its own long jobs, while a fifth of its cores' time is idle.** Collections are a second cause.
A large map's leader now collects less often: see [what went in](#what-went-in). The snapshot and the size index gave way too, until [a later trial](../map/fewer-misses.md#giving-way) found no gain from it. **The target is still missed** in [whole runs](#whole-runs-against-v070).

## The problem

In `tenfold`'s slow seconds all of the leader's stages took 10 to 25 ms together, though nothing was stolen. I suspected collections, too few processors, page faults, a lock, or the simulator.

All runs are of 1d03a952 at full size, on 32 virtual cores (AMD EPYC, in three virtual machines), and all were void. Each replica is pinned to 8 cores, and the simulator uses any.
Waits are in ms, *stolen* is in core-seconds, and a slow second has a heartbeat p99 of 20 or more. [stall-probe.patch](../../experiments/tenfold/stall-probe.patch) has the instruments.

## The trace

| Instrument | Finding |
|---|---|
| The kernel's switches, 12 s | The leader's threads waited over 2 ms for a core 3,636 times, for 12.3 s in all and up to 16 ms. **87% of that was behind its own threads**, and 8% behind store hosts. Its cores were idle for 19 of 96 s |
| Go's trace, 15 s | All 8 processors were busy for only 0.6 s. Yet reading loops, the proposer and the log's or applying goroutine stayed runnable for up to 11 ms |
| The same | Runs of over 4 ms without a break: the snapshot 1,700, for 12 s; the size index 390, for 3 s; reading loops 225 |
| The same | A collection every 4.5 s, marking for 44 to 61 ms. Pauses were at most 4 ms, and assists 20 ms in all. Seconds with one had a median p99 of 26, and others 13.5 |
| Allocations | 52 MB a second. 32 are protobuf's copies of bytes, which fits the Raft library's clone of each proposed entry |
| Page faults; locks | At most 3,000 faults in a slow second. One reading loop waited for the other's lock 77 times, for up to 10 ms |

So the kernel queues a waking thread behind a running one of the same process. Short turns (`cores.ShortenTurns`) do not help there, since both have them.
Two steps are my reading, and were not traced. The kernel probably passes over idle virtual cores, and looks again only at its tick, which is 4 ms on a like machine.
And Go wakes no further thread while one that it woke to look for work has yet to run, which would spread one wait to every stage.

## Each change by itself

Variants took turns within one run. Here turns were of 3 s, with `GOGC=400` throughout, 24 seconds each, and little stolen.

| Variant | Median second's p99 | Slow seconds | Worst second |
|---|---|---|---|
| None | 13.3 | 6 | 101 |
| The snapshot and the index yield their core every 150 µs | 11.6 | 1 | 30 |
| **And so do applying and the reading loops** | **10.4** | **1** | **23** |
| The snapshot and the index on threads with long turns | 12.7 | 5 | 436 |
| The same, with the snapshot in the idle class | 12.0 | 7 | 127 |
| The snapshot paused | 11.5 | 7 | 47 |

The worst seconds of the fourth and fifth rows came with syncs of 92 and 93 ms, so chance may be against them. Pausing the snapshot is no cure, since the other long jobs remain.
With all four yielding, another run's switches showed 85 ms a second of waits over 2 ms, against 1,030, and the longest was 5. The sum of all waits hardly changed.

An earlier run had turns of 5 s, 20 seconds each, the usual collections, and 60 stolen.

| Variant | Slow seconds | Worst second |
|---|---|---|
| None | 12 | 63 |
| The simulator kept off the leader's cores | 2 | 29 |
| The same, with 16 processors | 7 | 86 |
| Nothing pinned, with 16 processors | 12 | 63 |
| Replicas at nice −15 | 12 | 142, with the simulator 134 late |

**Cores of the leader's own also help**, probably because more of them are then found idle. That was not tried together with yielding.

## Together

The candidate has all four jobs yielding, 768 MiB of ballast, and [two changes to applying](../map/applying-at-tenfold.md):
entries are read during their commit, and applying does not take the node's lock. Runs of 50 s took turns. **The candidate had less stolen each time, which flatters it.**

| Seed | Build | Stolen | Worst window | Slow seconds | Median | Applying busy | Replicas' cores | Largest replica, MiB |
|---|---|---|---|---|---|---|---|---|
| 201 | 1d03a952 | 314 | Collapsed | 48 | 5,505 | 91% | 8.2 | 4,520 |
| 201 | Candidate | 184 | 215 | 45 | 14.1 | 52% | 10.4 | 4,915 |
| 202 | 1d03a952 | 181 | 90 | 45 | 15.1 | 85% | 10.3 | 4,191 |
| 202 | Candidate | 14 | 23 | 11 | 4.9 | 49% | 10.8 | 4,689 |
| 203 | 1d03a952 | 7.7 | 55 | 9 | 5.4 | 80% | 10.8 | 3,930 |
| 203 | Candidate | 1.9 | **15.6** | 2 | 4.0 | 49% | 10.8 | 4,676 |

Only the last pair is near fair. **At about 180 stolen the candidate was the worse**, 215 against 90, with both reading loops 99% busy.
Yielding may cost a loop its share when cores are short. Try that before taking the patch, and try it without the loops' yields.

The instrumented runs, in order, had worst windows of 96 (39 s, with the kernel's record), 28 (30 s, with Go's trace), 80 (100 s, the second table), 375 (144 s, the first table) and 30 (36 s, yielding, with the kernel's record).

## Wrong guesses

- **Too few processors.** Sixteen were no better than eight.
- **The simulator takes the leader's cores.** It was ahead for about a tenth of the long waits. Keeping it away helped all the same.
- **Long turns for background threads would let others in.** They showed no gain.

## The distance from the roofline

The roofline is about 5.3 cores for the three replicas, and they take 10.8, of which a snapshot under way takes 0.9 on each replica. Nothing here saves any. The best seconds have a p99 of 6 ms, and the best run's windows had 9 to 16, against an aim of 10.

What is left:

- **The simulator** is 25 to 134 ms late in some seconds. Its hosts and coordinator keep a core for up to 170 ms at a time. That was not traced further.
- **Syncs** of 36 to 93 ms made the worst seconds of two quiet runs. Their cause is not known.
- **Collections** are only rarer. Sparing Raft's clone would remove three fifths of the garbage, and cost no memory.
- **Answering** is 76% busy, which makes it the fullest stage.

## What went in

**Only the snapshot and the size index give way.** A yield can cost a thread its share of a crowded core, which those two can afford and the reading loops cannot.
At first the index gave way while it held its lock. A tester, which is a model, showed that beside two busy loops on each core this took the sizes' p99 from 9.5 ms to 37. It now does so only between two passes that follow at once, and only if no query waits.
The same trial then gave 9 and 17, against 8, 14 and 38 with no giving way, so the trial is too noisy to show more. The runs below are from before that change.
The other half is [give-way.patch](../../experiments/tenfold/give-way.patch). A snapshot also works in parts of 16 KiB, and follows the tree after 1 MiB of changes in place of 4.

**The garbage could not be removed at its source.** Of 52 MB a second, 32 are the Raft library's clone of each proposal, which its newest release still makes. At 6,000 stores about 8 more are gRPC's, for their reports on themselves.

| Option | Verdict |
|---|---|
| Propose one byte, and put the data into the library's clone afterwards | Not built. The library has by then counted the entry against each follower's window, so flow control would be blind. And the data still needs a buffer that outlives the log's cache, the links' queues and applying: a mistake there would be checksummed into the log |
| A smaller live heap, for shorter collections | A profile at 6,000 stores has 150 MB in use and 27 of stacks, nearly all of it each connection's own |
| Ballast of 768 MiB | Every replica of every cluster would pay |
| **A leader lets garbage grow to a fifth of its map's memory** | Chosen. Nothing changes up to about 5 million regions, nor on followers, whose heaps have a sixth of the objects. In `tenfold` the leader's peak was 250 to 450 MiB above its followers', against 30 to 340 before |

Runs of `tenfold` for 40 s took turns. Both builds read entries during their commit. The candidate has the two changes above, and [rarer snapshots](../map/rarer-snapshots.md) before they were made cheaper. They were not timed apart.
All were void, and a profiler ran. **The candidate had less stolen each time, which flatters it.**

| Seed | Build | Stolen | The four windows | Slow seconds | Lookups; sizes | Replicas' cores |
|---|---|---|---|---|---|---|
| 1301 | Before | 125 | 53, 190, 3,588, 4,653 | 38 | 440; 1,270 | 10.2 |
| 1301 | Candidate | 113 | 56, 28, 54, 169 | 26 | 410; 1,073 | 9.7 |
| 1302 | Before | 206 | 38, 610, 311, 169 | 37 | 354; 623 | 9.4 |
| 1302 | Candidate | 24 | 53, 23, 75, 11 | 9 | 25; 57 | 9.8 |
| 1303 | Before | 20 | 7, 13, 29, 106 | 6 | 25; 47 | 10.4 |
| 1303 | Candidate | 3 | **9, 8, 7, 9** | 0 | 9; 14 | 9.9 |

So on crowded cores this much yielding did no harm. In the second pair the candidate's worst seconds had syncs of 59 and 66 ms.

## Whole runs against v0.7.0

The servers of e305841f and of 15c44181 took turns under the later one's simulator, which keeps off most of the leader's cores. `tenfold` ran for all 120 s. Every run was void, and none gave a wrong answer.

| Seed | Servers | Stolen | Worst window | The twelve windows | Slow seconds | Lookups; sizes | Replicas' cores |
|---|---|---|---|---|---|---|---|
| 1401 | v0.7.0 | 222 | 229 | 39 40 229 85 50 49 45 47 101 55 74 37 | 106 | 362; 995 | 10.7 |
| 1401 | New | 29 | 31 | 8 10 11 9 12 11 20 14 14 31 10 11 | 12 | 35; 103 | 10.3 |
| 1404 | v0.7.0 | 32 | 63 | 15 8 9 41 31 12 56 51 52 47 41 63 | 42 | 76; 140 | 10.5 |
| 1404 | New | 88 | 91 | 10 44 10 10 26 22 16 45 91 34 88 13 | 24 | 110; 202 | 10.1 |
| 1407 | v0.7.0 | 3 | 34 | 29 9 9 24 9 25 34 26 28 9 34 26 | 16 | 22; 25 | 10.2 |
| 1407 | New | 138 | 754 | 80 91 110 272 74 47 132 13 428 11 237 754 | 42 | 446; 705 | 10.0 |

**No whole run held 20 ms, and the new servers were the worse in two pairs of three.** The host decided each pair: the run with less stolen always won. The only like runs are of different seeds, with 29 and 32 stolen, and gave 31 against 63.
So these runs show no gain by themselves, and do not rule out that giving way does harm on a host that withholds much.

- In the best new run, the two worst seconds were the simulator's, which was 62 and 73 ms late with little stolen. The third had a sweep of 20 ms.
- The 754 came with a sync of 110 ms and little stolen. Its cause is not known.
- A snapshot took 10.1 to 12.5 s, and the leader was writing one for 43 to 48% of the time. Its peak was 4.3 GiB, against 3.8 to 4.0.
- **The replicas take 10 cores, against an aim of 7 and a roofline of 5.3.** In the earlier profiles the size index took 1.5, applying and reading entries 1.9, snapshots about 1.2, and the leader's sockets 1.6.

`crowd` ran for 20 s after each, and nothing here was aimed at it. Heartbeats had 31, 26 and 32 ms on v0.7.0, with 10, 4 and 5 stolen, and now 29, 80 and 160, with 5, 46 and 69. Both were over the limit on memory.
A profile at a tenth of its map had 29,000 goroutines and a million objects on the leader, nearly all gRPC's, so [KB2](../bugs/KB2.md) stands.

`rated --secure` was not run: the simulator does not take `--secure` together with `--server-binary`, which I had not tried beforehand.

# What held heartbeats in `crowd`

This continues [admission.md](admission.md) and [KB2](../bugs/KB2.md). Waits are heartbeats' p99 in ms. Unless stated, a figure is from one run on 24 cores of a shared machine, ahead of its other work, with the logs in memory.
The whole workload fills those cores, so some runs leave out its feeds (*no feeds*) or a third of its subscribers (*two thirds*).

## The limit, and whose the wait is

With no feeds the simulator is 1 ms late and the runs are valid, so the wait is the replicas'. One such run brought the abusers in by turns:

| Beside the rated reports and reads | Each second |
|---|---|
| Nobody | 6 to 8 |
| The readers | 8 to 11 |
| The four sick stores | 9 to 12, but **209 and 206** after the eviction |
| All | 12 to 35 |

So 8 is the limit here, and no reader was the cause by itself. Earlier remedies were aimed at readers and at collections, and were judged by a worst window that the eviction decided.

## Five causes

| Cause | How it showed | Change | What it gained |
|---|---|---|---|
| The leader took a crowd's heap for one of tombstones, and allowed it 25% of garbage | Go's trace had a collection of 180 ms every 0.6 s | A heap with 10,000 goroutines is never taken for that | One every 1.2 s |
| A wide outdated report takes 5 to 10 µs, and was priced at 0.7 | Applying was 65% busy, and 15% without the sick stores | The tree counts the spans that a batch visits. For 10 s its store's reports cost as much more as that showed, in its rate and in the log's window | That store's reports fell from 97,000 a second to 21,000, and applying to about 30% |
| Answering such a report over gRPC took six allocations | A fifth of the leader's garbage | `writing/responses.go` encodes by hand | With the last, a collection every 1.6 s. With both, the seconds after the eviction had 8 to 18 with no feeds |
| Every entry swept 256 evicted regions, at 1 µs each | 2,500 entries a second came to 65% of the applier | [Cluster version 9 pays for a sweep by the clock](../map/evicting-and-loading.md) | With 32 an entry in its place, the longest wait to be applied fell from 156 to 44, in the run in which readers did not give way |
| A collection that Go starts must end by its goal, so whoever allocates must help, the reports' goroutines too | Seconds with one had 29, and others 13 | A crowded leader sets a far goal and starts each itself. Readers pay eightfold meanwhile | 18.5: see below |

The price of a span was 4 units at first, and is 10. At 4 a trace still had the applier searching for 30 ms on end, since two slices fitted the window and six the store's burst.

## Collections

Variants took turns, one collection each, within runs of 60 s at two thirds. Both runs were void, with stores 3 to 4 late. Figures are those of the seconds with a collection.

| | Median | Each | Help that goroutines gave, ms |
|---|---|---|---|
| Go starts it | 29 | 31, 21, 39, 27, 18, 54 | 86 to 289 |
| The leader starts it | 26 | 28, 26, 18, 38, 20 | 41 to 187 |
| **And readers pay eightfold** | 18.5 | 12, 14, 21, 21, 21, 16 | 0 to 10 |
| Or fortyfold | 18 | 18, 14, 13, 24, 23, 18 | 0 to 4 |
| Seconds without one | 13 | 10 to 15 | |
| The second run, with a span at 10 units: **as it ships** | 12.5 | 11 to 15 | |
| Readers pay fortyfold | 13.5 | 11 to 17 | |
| Heavy stores wait for its end | 12 | 10 to 14 | |
| Both | 11 | 9 to 13 | |

I had expected the far goal to end the helping by itself. It did not, and I do not know why. The leader also had more of its cores to itself in the second run, so the price is not shown to be all of that gain.
Its windows after the first had 14, 13, 12, 11 and 10. The trials are `experiments/readbudget/collection-trials.patch` and `hold-trials.patch`.

**The rule that readers give way is still needed** ([KF61](../bugs/KF61.md)). Without it, with no feeds, fourteen seconds of sixteen had 37 to 100.

## The sweep's turns

That second run still had 114 in the eviction's second, with a collection and a snapshot. A snapshot sweeps too, beside the map's own sweeper, and a contended lock goes round by turns. So I suspected that the applier got one entry for two holds.
In a trial on eight quiet cores, entries filled three quarters of the time while 400,000 regions were swept. Each cell has the longest wait of an entry, and then the sweep's length, in ms.

| | One sweeper | Two |
|---|---|---|
| It queues for the lock | 2, 6; 1,312, 1,379 | 14; 1,372 |
| It rests as long as each hold that met an entry | 2, 4; 4,691, 4,998 | 6; 4,857 |
| **It only tries the lock** | 1, 4; 2,204, 1,559 | 4; 1,936 |

**That bears the suspicion out only in part.** Six evictions within one `crowd`, by the first way and the last in turn, showed nothing: that machine was so full that calm seconds had 50.
Watches wait for a sweep's end, so resting was too dear.

## The whole workload

These are runs of 20 s on 32 cores that did nothing else, with real disks and seeds 771001 to 771003. **All were void,** with the stores 6 to 8 late. The first two builds took turns, and the last ran alone on another such machine, with the round's other changes.

| Build | First window | Second | Median | Stolen, core-seconds |
|---|---|---|---|---|
| v0.8.0 | 48, 50, 50 | 29, 32, 29 | 10.5, 11.3, 9.5 | 8, 31, 4 |
| With the first four changes, and a span at 4 units | 51, 41, 46 | 39, 35, 30 | 10.6, 10.4, 8.3 | 27, 34, 4 |
| With all | **38, 30, 24** | 20, 21, 28 | 7.6, 7.2, 7.1 | 1, 1, 1 |

**It still misses.** The last row also had the quietest host. What stands in the way:

- **The machine is full.** The run takes 26 of its 32 virtual cores, and its threads wait for 26 more, the replicas' for 4. An ordinary second has 16 to 23, of which the stores' own lateness is 5 to 9. With no feeds such a second has 8 to 12.
- **The first two seconds** have 28 to 69, while 5,800 abusers and 3,000 subscribers connect. With no feeds they had 9 to 19.
- **Single seconds** had 61, 36 and 75, each with a snapshot, of which the floods bring one every five seconds or so. They were not traced.

## Not built

| Option | Why |
|---|---|
| Charging a store the measured time of its entries | A stall or a slow machine would make every backlog dearer, just when it must be worked off |
| Charging by the answer's length | A store that returns from a freeze has thousands of outdated reports, which are cheap |
| One goroutine fewer for each gRPC connection | The one that waits for its end has a sixth of its stack frames. Stacks are two fifths of a collection |
| Cheaper abusers | They take 1.2 of the machine's 25 busy cores |

## Costs

- A store whose reports search the map gets as little as a sixteenth of its rate for 10 s. A batch is free to visit 8 spans a report, and 256 in any case.
- A crowded leader's large reads, and those over gRPC or HTTP, get an eighth of their share during each collection: about a tenth of the time.
- Beside a busy applier a sweep takes up to two thirds longer, and watches wait for it.
- The leader's peak was 1,387 to 1,480 MiB, of the 1,536 allowed.

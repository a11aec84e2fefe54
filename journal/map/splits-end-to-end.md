# A long split, from its store to its answer

This continues [long-splits.md](long-splits.md). Each piece counts as a heartbeat, so the worst window of `bench/badday/import.json` is about the wait of its longest split. That was 53 to 76 ms, against a target of 20.

## Where the time went

[A traced build](../../experiments/applying/trace-splits) noted each step of each split. The workload was the import for 20 s, with half as many long splits again, and its logs in memory.
It had 24 virtual cores of a **shared** AMD EPYC, ahead of a load average of 60. These are ms for splits of 13,000 to 16,000 pieces, about 1.3 MB.

| Step | Before | After | The limit |
|---|---|---|---|
| The simulator notes what it sends | 1.4 to 2.2 | 1.2 to 2.8 | |
| The client checks and queues it | 2.1 to 3.6. In later runs, at times 20 | 2.4 to 3.3, and once 7.7 | 0.8 |
| It encodes it | 1.0 to 2.7 | 1.1, and once 5.8 | 0.7 |
| It crosses, and is screened | 1.6 to 3.9 | 1.3 to 3.5 | 1.0 |
| The leader cuts it | 2.6 to 4.3 | 1.3 to 3.9 | 0.3 |
| Pacing and the queue | 0.1 to 0.3 | 0.1 to 0.8 | 0 |
| The parts are committed and applied | 7 to 10 | 4.7 to 6, and once 12 | 2 |
| The last step | 3.6 to 5.8 | 3.1 to 3.8, and once 9.5 | 1.6 |
| The answer | 1.0 to 2.2 | 1.2 to 2.8 | 0.3 |

The limit is 50 ns for each pass that must be made over a piece, 100 for the last step, and one commit of a megabyte: about 7 ms in all. The size index follows on its own goroutine, and nothing waits for it.

**No step stood out, and the outliers were not where I looked.** I expected the client's slow turns to be its arrears, or the collector. The thread's own counts showed system time in two to four page faults:
a huge page that is fresh from the host takes 2 to 10 ms to touch. By counting, a split made about 9 MB of buffers in the client, and 10 on the leader.

## Each change by itself

| Change | What it gains at 15,000 pieces |
|---|---|
| The leader cuts by bytes, and rewrites only each slice's first report | Cutting 3.4 ms, then 1.5, and no more turns of 22 |
| Parts are decoded and checked while they are committed | A third of the applying goroutine's time for the split, by the profile |
| A split's pieces have the last one's memory | Not timed apart. It is 2.6 MB, which each replica keeps |
| IDs are filed on a second goroutine, **which was taken out again,** and lists of peers are copied as words | The last step 5.5 ms, then 2.7, in the profile of `BenchmarkLongSplit` on busy cores. About 2 of that was the goroutine |
| The client neither files nor sorts a long split's pieces | Filing took 1.3 µs a piece where it was seen, and now happens only behind arrears or a late answer |
| The client keeps one long split's buffers | Queueing 0.5 to 20 ms, then 0.5 to 1.2. The first split still pays, and the process keeps 7 MiB |
| From cluster version 9 a part has each border once | 22 entries become 14, and proposing them takes 3.3 ms against 5.3 |
| A split that is sent again is not copied to be judged | Its last step 16 to 18 ms, then 10. If it has been merged since, 30, then 25 |
| The span that outdated one piece is tried first for the next | That last case, on starved cores and side by side: 64, 90 and 105 ms, then 29, 52 and 66 |

Reports keep their order by the same rules as before ([JM3](../bugs/JM3.md)), and the buckets are unchanged ([JM2](../bugs/JM2.md)). They charge for bytes of log, so a store gets up to twice as many splits of long keys through.

| Build, in order | Windows' p99, ms | The simulator's lateness, ms |
|---|---|---|
| c41831a5, the import as it is | 41 in the worse | 1.2 |
| c41831a5 | 31, 23 | 1.3 |
| With the first five changes | 37, 26; 87, 26 | 2.8; 2.7, both void |
| And the client's buffers | 22, 15; 29, 21 | 2.4; 2.1, both void |
| All | 24, 17 | 1.7 |

Each run drew other splits, and they did not take turns, so this table shows less than the first. In the run with 87, three splits of one region were saved together, and went one after another.
Three runs of the last build on a machine of its own were all void. With 387, 134 and 16 core-seconds stolen, they had 541 and 1,516 ms; 119 and 42; and 26 and 7.

**Every figure here for "after" has that goroutine.** The tree is a pure state machine, which may start none, and I had not run the test that says so. It is kept as
[a patch](../../experiments/applying/file-ids-beside.patch). By the profile, the product's last step is about 2 ms longer at 16,000 pieces than these tables say. That was not run again.

## What stands in the way

**The target is still missed by a split of over about 12,000 pieces.** A piece takes 1.5 µs from end to end, three times the limit, in a dozen passes of which none is over a fifth. They follow one another, since a message is whole.

| Not built | Why |
|---|---|
| The client sends parts as it encodes them | It would overlap about 7 ms, and is the way to the limit. It needs a new request, which gateways, old servers and gRPC must all be able to do without |
| A wider window for parts | It gains about 2 ms, by putting as much before everybody's heartbeats |
| Filing IDs and writing leaves as the parts come | It shortens the last step, but not the split: the same goroutine would do the work |
| Skimming once, for screening and for cutting | 0.7 ms. Gateways screen too, and would gather the places for nothing |

The simulator also holds up its host for 4 to 6 µs a piece while it makes a split, which by counting spends a third of the window's slowest hundredth. Its profile is flat.

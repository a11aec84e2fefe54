# Lookups beside applying

## The problem

Lookups, the size index and snapshots shared one lock with applying. A lookup waited for a whole entry, 0.1 to 2 ms. If the entry was itself
waiting for the index's hold, the lookup waited for that too. Then it had to be woken, and the kernel often put it on the core that went on applying,
until the next tick. On the event loop, that wait is every client's.

    go test ./internal/replica/state -run '^$' -bench ReadersBeside -benchtime 1x -regions 1000000

applies entries on a schedule beside the index, 50,000 single lookups a second, and two workers that look up 64 keys at a time without pause.

## Options

| Option | |
|---|---|
| Two copies of the tree, or copying on write | Not built. Every heartbeat would be applied twice or copy a path, and `tenfold` has no time for either |
| Heartbeats published record by record, and a lock for the rest | Not built. Nearly every entry also has a split or a move, so applying would wait as often as before |
| **A second lock, for readers alone** | Applying offers it between reports, after 0.1 ms and [three times its own last wait](../bugs/KB8.md). It and one reader wait on their cores, for up to 0.2 and 0.5 ms |
| No lock: read, then check that the tree's version is unchanged | `experiments/readlock/optimistic.patch`. It is built on the second lock, which it takes after three failures, and for scans and watches |

Two alternate runs each, on six cores of a busy machine. Times are in µs, and a single lookup's runs from when it was due.

| Entries | Lock | Applying, p50 | Applying, p99 | Single lookup, p90 | Single lookup, p99 | Workers, million keys a second |
|---|---|---|---|---|---|---|
| 240 heartbeats each ms | One | 176, 184 | 1,290, 4,013 | 6,057, 1,972 | 15,650, 7,028 | 0.9, 1.0 |
| | **Two** | 133, 156 | 1,431, 871 | 134, 75 | 8,173, 5,347 | 1.9, 1.8 |
| | None | 151, 81 | 293, 228 | 30, 45 | 2,291, 3,705 | 1.5, 1.9 |
| 2,000 each ms | One | 909, 613 | 8,114, 8,254 | 272,304, 29,161 | 310,939, 50,518 | 0.4, 0.7 |
| | **Two** | 522, 606 | 2,785, 3,301 | 821, 1,109 | 22,332, 20,885 | 1.6, 1.3 |
| | None | 560, 486 | 2,263, 1,152 | 285, 203 | 3,652, 3,206 | 1.0, 1.4 |
| 800 full reports each 4 ms | One | 1,209, 1,476 | 4,728, 8,121 | 1,800, 3,816 | 7,674, 15,598 | 1.4, 1.0 |
| | **Two** | 1,528, 1,543 | 6,032, 5,526 | 953, 926 | 8,354, 3,918 | 1.5, 1.6 |
| | None | 2,018, 1,107 | 9,904, 5,440 | 506, 270 | 3,269, 2,599 | 1.2, 1.7 |

## Why two locks

**Reading without a lock has the shorter tails,** because a reader that loses its core then holds up nobody. It lost on safety, not on speed.
It reads memory that is being changed, and relies on recovering from the panics that follow. A torn slice header can still take it to a wild address,
a freed branch can send it round in a circle, and a restore unmaps the tree under it. Go cannot recover from those, and the race detector could no longer
be used on the tree. Closing them needs deferred freeing throughout the slabs. The second lock has most of the gain, in 70 lines.

The price is that a reader can see the first reports of an entry before the last. They are committed, so that is a valid order, and a split is still one step.
The index and snapshots keep the first lock, and see only whole entries.

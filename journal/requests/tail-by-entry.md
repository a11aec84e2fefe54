# The replicas' part of `tenfold`'s tail

**Problem.** The aim for the worst window is 10 ms. Snapshots, collections and slow syncs had each been blamed for the rest, by single seconds.

[entry-times.patch](../../experiments/tenfold/entry-times.patch) notes when each entry passed each stage, and every sync, snapshot and collection. Variants take turns of 0.7 s.
The load had `tenfold`'s stores and rates on 6 million regions, with 20,000 lookups a second. It ran twice for about 50 s, ahead of other work on 24 cores of a busy machine, with a shared disk. Waits are in ms, from a report's being read until its entry's answers are written.

## Where the tail is

| Stage: median, p99 | First run | Second |
|---|---|---|
| An entry's first report waits to be proposed | 1.4, 4.6 | 1.5, 3.7 |
| The commit | 1.3, 5.7 | 1.2, 4.5 |
| Waiting to be applied | 0.04, 3.3 | 0.04, 3.1 |
| Applying | 0.5, 2.3 | 0.5, 2.1 |
| Answering | 0.4, 3.1 | 0.5, 2.4 |
| **In all** | 3.4, 12.6 | 3.4, 10.0 |
| The leader's sync | 0.45, 3.5 | 0.46, 2.6 |
| The same, with no snapshot on any replica | 0.42, 2.9 | 0.43, 2.3 |

**No stage owns the tail.** Each has 2 to 4 ms more at its p99, which fits [threads that wait for a core](leader-stalls.md#the-trace). The longest waits of the first run came with no snapshot anywhere, from a sync of 137 ms beside others' builds.

| While | 90th percentile, first run | Second |
|---|---|---|
| No replica writes a snapshot | 5.4 | 5.0 |
| Only the leader does | 6.4 | 5.0 |
| The leader and a follower do | 6.2 | 5.7 |
| The leader collects garbage | 11.9 | 9.0 |

The second run's snapshots were [checked on another core](../bugs/RS8.md#the-stall-and-what-a-return-is-made-of), and took a quarter less time. A collection is the worst of these, but brief: one forced in every turn took the p99 only from 7.4 to 9.0, and `tenfold` has a twentieth as many.

## What was tried

Each row is against the same run's unchanged turns. A single stall decides a turn's p99, so these are the median and the 90th percentile.

| Variant | With | Without | Kept |
|---|---|---|---|
| Gathering for half as long | 3.21, 5.8, for 0.05 to 0.2 cores more | 3.34 to 3.52, 5.5 to 6.2 | No |
| The proposer writes large entries to the followers itself | 3.28, 5.0 | 3.26, 4.8 | No |
| A snapshot yields its core after each part | 3.34, 5.5 | 3.34 to 3.52, 5.5 to 6.2 | No |
| A goroutine that wakes the next stage yields its processor | 3.44, 5.1 | 3.26, 4.8 | No |
| The same, during collections | 4.58, 10.3 | 3.74, 7.6 | No |

**Wrong guess:** that Go's idle mark workers, which steal no goroutines, strand each stage behind the one that woke it. Yielding should then have helped.

A collection takes about 0.1 core-seconds, for 6,000 stacks and 300,000 objects, of which no kind is a sixth. Loading the map has a flat profile too: of applying, a quarter enters keys in the tree, a sixth is fetching ahead, and a seventh is judging. Neither was changed.

## At full size

One run of 82 s at 69deb3fe, on 32 quiet virtual cores, had windows of **8 8 9 8 8 7 9 7 6** through two restarts of a follower. Lookups had 15 and sizes 19. It was void, since the stores were 2.6 late.
Two of its seconds had 31 and 32 with no slow sync or lateness, and were not traced. A second run, from which the host withheld 251 core-seconds, had windows of up to 52, and its stores were 20 late. No whole `tenfold`, and no long `rated-ticked`, was run for this page.

**What stands in the way** is a full machine. The replicas take 9.3 cores, and the leader's two largest parts are the kernel's: writing answers 0.7, and reading sockets 0.55.

# Applying in time that does not grow with the map

One goroutine applies the log, so whatever one command costs, every heartbeat waits for. At 8bd4cbb a report walked
every span in its range. One that evicted a million regions stalled a replica for 490 ms, and one 29 KB message
of 1,000 whole-keyspace reports, each outdated only by the last region, for 44 s.

Figures are at 2 million regions, on 18 cores of a shared machine. Those marked † are from 14 other cores that were overloaded.

## Judging

A report is outdated by the first span in its range at its version or above. Each branch now keeps the highest version in each
child, so that span is found from the two paths to the root. Three ways to keep the summaries were weighed, and only the last built:

- **Marked stale and recomputed when asked** costs a split nothing, but the first wide report then walks the whole map.
- **Only ever raised** leaves too-high summaries behind removals. They cause no wrong verdict, but nothing bounds the leaves read in vain.
- **Exact.** A removal reads its leaf's versions again if it had the highest. A merge puts its region in before it drops the others, so that is rare.

Branches count regions and gaps, but **not bytes**: a heartbeat would have to climb the tree, which is the size index's whole cost.
That decided much of what follows.

## Evicting

| Option | Trouble |
|---|---|
| Refuse wide merges | An honest store sends one after an outage, or to a map that was restored |
| Evict a fixed number in each entry, as replicated state | An idle cluster has an entry a second, so a million regions take an hour. Snapshots need a format for half an eviction |
| Leave the spans in place under a covering range | The next split of that range has to insert among them |
| **Detach the subtrees, and sweep them in the background** | Replicas sweep at different speeds, and must still agree |

Only the last was built. Detaching hides the spans from every read by key. A read by ID climbs from the record's leaf, and finds that it does not reach
the root; that climb is made only while something is detached. Then each rule that could see how far a replica has swept had to be closed off:

| What could differ | Why it does not |
|---|---|
| An evicted ID's last version | It is in the detached record, and is copied to the tombstones when first asked for |
| The order of tombstones | Their places in the queue are reserved at once, from the branches' counts |
| When rounds end and tombstones are compacted | Both wait for the *debt*: the spans detached, less 256 for each entry and 4 for each reshape. It is replicated, and a replica sweeps at least that fast |
| A store's load in large regions | Evicted regions count against their leader until the debt is 0 |
| Overflow of the map's total | If the total with the evicted regions would overflow, everything is swept and the sum is exact. Under version 2 that takes hundreds of lying stores |
| A snapshot | It starts at once and sweeps before it writes, so it is of the finished state |
| A watch | The evicted IDs and all changes made meanwhile share one position, so no watcher stops between them |

Version 1 has no debt, so its entries sweep all that they detach. Its verdicts and snapshots under wide reports have the digest that 8bd4cbb gives.
`TestReplicasAgreeHoweverFarTheyHaveSwept` holds a replica that never sweeps unasked against one that sweeps at once and is often restored.

**The row on overflow was wrong at first.** A wide report that fitted only without the regions it replaced was added while they were still in the total. That wrapped, so the
next report looked as if it fitted, on the replica that had not swept. Such a report now sweeps before it is added. The tests had extreme sizes or lagging sweeps, but never both;
`TestReplicasAgreeOnANearlyFullMap` has both, and failed on each of its four seeds before.

**My first version made the size index wait for the sweep,** which needed no change to it. Heartbeats were fine, at a p99 of 6.9 ms in `bench/crowd/evict.json`,
but sizes had 1,720 ms. The index now detaches the same range from its own tree. Only the stores' totals wait, since no subtree has those.

| One run of 10 s, p99 in ms | Heartbeats | Lookups | Sizes |
|---|---|---|---|
| `outdated.json` | 7.7 | 4.6 | 4.8 |
| `evict.json`, the index waiting | 6.9 | 151 | 1,720 |
| `evict.json`, as it ships | 9.3 | **34** | **32** |

Readers missed 20 ms there because the sweeper retook the lock back to back. It now queues with them between two holds. With 40,000 lookups a second beside the eviction of a million
regions, all on four cores of a busy machine, lookups' worst p99 went from 1,606 and 3,310 ms to 40 and 46 (alternating runs, all void for lateness). In `BenchmarkEviction` † the worst lookup took 2 to 6 ms and the worst size 18 to 24.

## What one command costs now

    go test ./internal/replica/state -run '^$' -bench Heaviest -benchtime 1x

| Command | Applying it |
|---|---|
| 1,000 whole-keyspace reports, outdated by the last region | 2.4 and 4.9 ms |
| One report that evicts a million regions | 0.26 ms |
| 999 that evict 2,000 each | 19 and 15 ms |
| 1,000 that evict 16 each, one by one | 18 and 14 ms |
| A split in 16,384 | 32 ms the first time; 20 † when repeated |
| A split at 16 KB keys that fills a message | 22 ms the first time; 5.8 † once its buffers exist |
| A tick with 16,384 subscriptions | 2.4 ms |
| Registering the 65,536th store | 0.05 ms |
| Starting a snapshot with both tables full | 21 ms, and 4 to 7 † since the stores are described later |

These depend on the message, not on the map. The write path cuts a long message into slices, but never a split, so **the largest split
still holds everything for 20 to 32 ms.** Its profile is flat.

A split of 16 MiB is another matter. Applying it takes about 7 ms of processor time, of which 2.5 are for validating it. So most of the 91 ms that it has cost other stores' heartbeats
must lie in copying, sending and syncing one entry of that size ahead of theirs. That is not fixed.

Compacting one tombstone can look up 128 IDs to join runs, and each piece of a split pays for two compactions. Those lookups now count against
the same allowance, eight as one compaction.

Two walks of the map remain, both only until version 2. An entry under version 1 sweeps its own evictions and, if a size is near 2⁶⁴, adds up its range. And entering version 2
scans for IDs above the counter, which is now skipped unless the tree has seen one.

Tables are run first and outside the tree's lock, since nothing in them depends on the map. That includes checking reports against the
registered stores. An entry without reports only advances an atomic position.

## Splits, and takeovers

The summaries made a split and a merge slower, by 7 to 12% in three pairs of runs. That was won back elsewhere: a new piece is looked for and inserted in
its neighbour's leaf, without a descent.

A takeover's reports are full ones, since the new leader has had none acknowledged. Each is compared with its keys, which is two more cache misses than a short
one has, and they were taken one report at a time. They are now fetched for 128 reports together.

| `BenchmarkMap`, three alternating runs | Before the summaries | Now |
|---|---|---|
| A full heartbeat | 561, 644, 618 ns | 353, 341, 365 ns |
| A split and a merge | 5.4, 5.3, 5.5 µs | 5.1, 5.0, 5.0 µs |
| A short heartbeat | 54, 61, 58 ns | **59, 62, 65 ns** |

The tree and the index grew from 390.9 to 391.9 MB.

**That did not cure the takeover, so the target is missed.** With 30 stores taken over at one instant under the rated load, heartbeat p99 was 42 ms before the
prefetching, and 77 and 38 after. Lookups had 132, 457 and 696 ms. The later build also had the read budget and the fair queue, and all three runs were void for late routers.
Two runs with feeds, one on each side of the change, had 32 and 151 ms, the second with the simulator 51 ms late. The tree's share of the burst is now about 35 ms of work;
where the rest of the wait lies has not been found.

## A follower's catching up

The Raft library asks its storage for old entries in the middle of an event, and cannot be told to come back later. So the leader read the disk under the consensus lock.

- **Giving it no entries until they are read** makes it spin when they are for applying, and needs a made-up message to wake it when they are for a follower. Not built.
- **Placeholders** ship: entries with the right position, type and size, from the log's index in memory. The library's flow control works on them unchanged, and
  they are filled on a queue of their own before they are sent.

Later appends to that follower have to wait their turn, or it would reject them. My first version put them all on the same queue. With a slow disk in
the simulation it filled with repeated probes and empty appends, and the follower had not caught up after 30 s. They now wait in the core, where a repeat replaces what it repeats.
The effect on 600 machines has not been measured. Entries for a replica's own applying, as after a start, are still read under the lock.

## Lookups at ten times the load

I expected the tree's lock to explain lookups' 36 ms in `tenfold`. In `BenchmarkContended` at 4 million regions, one reader's lookups had a p99 of under 0.7 ms † even with applying
saturated, at 3.1 to 4.0 million heartbeats a second. So the lock was left as it is. A lookup also waits for its replica to apply the read index, which that benchmark leaves out.

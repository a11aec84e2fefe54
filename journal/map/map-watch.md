# The map watch: lost changes, and checking it

## The problem

With 300 watchers and 800 leader changes a second, a trial from outside found 161 of 1,440,000 changes never sent, and 14
cached routes stale for good. No fault was needed. `Reader.Changes` returned IDs in a slice that belonged to a pooled
reader, and the watcher used them after its hold had ended, when another watcher could overwrite them.

Three things had hidden it. It takes several watchers on one replica at once. The slice stayed
intact until somebody did. And the simulator ran no watch that it checked.

`TestManyWatchesAndRouteCachesMissNoChange` changes each of 6,000 regions once, under 24 watches. Before the fix it failed
5 times of 5, and the first watch found short had missed 29 to 150 changes.

## The fix

`Changes` now returns a slice of the caller's own. Cloning in the watcher would have worked too, but would have left the trap
for the next caller, and one allocation a round is little beside the messages that the round builds.

## Other ways to stay stale

| Suspect | Finding |
|---|---|
| A response that takes over a second to arrive | **A second fault.** The client took the replica for lost and asked for the same response again, for ever. At 200 KiB/s a map of 20 regions with 8 KiB keys had not arrived after 30 s. The limit now doubles after each silence, up to `Config.Timeout`, as a unary call's does |
| A lookup that races with the watch | Sound. The answer is not kept if its ID changed, or a Clear came, while the lookup was open. The lookup passes the barrier, so it is no older than any update already applied |
| Failover to a replica that lags | Sound. The barrier comes before the first round |
| A snapshot installed during a watch | Sound. The log of changes restarts at the snapshot's position, so an older position gets Clear. The store table is replaced first |
| A replica that stops in the middle of a round, and empties its map | Sound. Its connections close before the map does |
| Store addresses | Sound. They are read after the map's position, and all are sent again with a Clear |

The first row, the second and, for a replica that restarts, the last have tests. The others were only read.

## Spoiling lent memory

`spoil.Slice(s)` is `s[:0]`, and under `-race` it first overwrites `s`. It stands where buffers are taken back: `wire.Recycle`,
frames' bodies, decoded spans and reports, the tree's views and batches, the log's and the feeds' buffers. The write
matters as much as the junk, since the race detector then reports a late reader on another goroutine whatever the timing.
A wrapper type for lent slices would catch more, but every signature that passes a key would have to change.

It found no second fault.

## Checking watches in the simulator

The stores' ledgers know the log position at which each form of a region was saved, and the history knows which form replaced
which. A watch's response claims a position. So the check needs no time limit: once a watch claims position P, it must have
been told of every change saved at or before P, unless a later change to that region was already on its way.

Comparing a copy of the map with a scan at the end would be simpler. It was not built: a scan is the service's own word,
a later change or a Clear mends a lost one before the end, and every watch would need a whole map. Here a watch keeps only what changed, and a bit for
each initial region.

A route cache claims no position, so it is judged only once the map has stopped changing. A stale route that a later change
drops is therefore not seen. Its keys are fixed and it has room for them all, so that eviction hides nothing.

The coordinator runs both. It already has the history, and unlike a load worker it has no deadlines to disturb.

| Planted | Run | `stale_watches` | `stale_routes` |
|---|---|---|---|
| The old fault | `map` for 30 s, with the default 12 watches and 3 caches | 26 of 1,044,527 changes | 0 |
| The old fault | `TestCrowdedWatchesAndRouteCachesEndWithThePresentMap`, four times | 142, 30, 227, 13 | 0 each time |
| A cache that ignores removals | The same test | 0 | 6 |

The caches did not catch the old fault in those runs: they were three or four of many watchers, and a lost change must hit one
of their keys and be its last.

### What it costs

In `map` for 20 s, one run each, the coordinator used 0.08 cores and 94 MiB without the check, and 0.54 cores and 231 MiB with
it. The machine was overloaded by other work and both runs were void, so they say nothing about the effect on latency.
A whole `faults`, void for the same reason, checked 16,042,420 changes and found no stale watch or route. Its
coordinator used 1.14 cores and 2.2 GiB, the history included.

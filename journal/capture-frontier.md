# A frontier whose tick costs the same for any number of regions

The problem: 3,000 subscribers each need the minimum resolved timestamp over their own range, many
times a second, and each range is thousands of regions scattered over 600 stores.

All figures are from one 32-core machine that was building and testing other things (load average 4
to 25), so they show proportions and are not for publication.

## Pieces point at stores

The keyspace is cut into pieces, and a piece names the stream that speaks for it. A tick is one
assignment to that stream. A range in transit points at a frozen copy of the stream it left, and a
dead store's pieces are not touched at all. That makes *receiving* a tick free. The cost moves to
asking for a minimum.

## Zones

| Option | A round, no subscribers | A round, 3,000 ranges of up to 20,000 regions |
|---|---|---|
| Visit each piece of each range (`BenchmarkWalk`), 2 million regions | 41 ms | 1,150 ms |
| Zones (`BenchmarkTick`), 2 million regions | 0.08 ms | 0.72 ms |
| Zones, 20 million regions | 0.10 ms | 0.25 ms |

A zone lies between two consecutive ends of subscribers' ranges, and counts its pieces by stream.
With the streams sorted by tick, a zone's minimum is the first one it has, and a range's minimum is a
tournament over its zones. Each piece carries its zone's number, so a move updates the counts with no
search. Nothing is allocated in a round.

More regions are *faster* with subscribers, which was not expected: the zones are larger, so the
search for the first stream present ends sooner.

Adding and removing a range relabels the smaller side of each cut: 64 µs for the pair, among 3,000.
Two ideas were dropped on paper. A set of stores for each subscriber makes a restarted host's 250,000
ranges each visit 3,000 subscribers. Treating all healthy stores as one gives a bound, not the minimum.

## Starting

A new capture must insert every range. With the stores' ranges inserted one store after another,
that took 3.4 s for 2 million, much of it in key comparisons, and a bulk loader looked
necessary. Over real sockets (`BenchmarkStart` in `capture`) it takes 2.4 s in all. The likely reason
is that 600 streams move through the keyspace side by side, so the leaves in use stay in cache. No
loader was built.

That run held 114 bytes a region with 32-byte keys, the stores' socket buffers included. Idle, with
600 connections ticking ten times a second, stores and capture together used 0.13 of a core.

Looking up a live change's key costs 1.5 µs at 2 million regions, or 0.3 of a core at 200,000 writes
a second.

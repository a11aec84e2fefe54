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
| Visit each piece of each range (`BenchmarkWalk`, at 8bd4cbb), 2 million regions | 41 ms | 1,150 ms |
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

In the simulator, at 2 million regions with 1,500 subscribers and a load average near 30, a killed
feed server was current about 4 s after its restart, which misses the aim of 3 s. Inserting the
ranges is serial, and 70% of it is finding the leaf and the entry. A killed store host's ranges were
current within 2 s of its restart.

## What `firehose` showed

Runs of 16 to 20 s at 200,000 writes a second, at load averages of 35 to 65.

| Seen | Cause | Change |
|---|---|---|
| The capture's lock was held 73% of the time | Looking up each live change's key, 2 µs | A store whose every request is answered, and from which nothing was taken, has all its keys attached, so no lookup is needed. Time applying events fell from 64% to 27% of a core |
| Resolved lag of 4.9 s in the first window | 3,000 new watches, each queueing for the lock behind 600 streams | Watches are admitted during `Advance`, 5 ms at a time, and show the whole keyspace's timestamp until then. The first 2 s then had 0.43 s |
| Lag grew to 7.8 s in one run (with 50 ms ticks), while the machine was so short of CPU that heartbeats took 150 ms | Not established, and not reproduced. The suspect is that each stream applied only 4 KiB a turn, which starves a hot store when all are behind | Read buffers grow to 64 KiB under a backlog |

The last change is thinly supported. After a 2 s pause of the feed server, buffers of up to 256 KiB
moved delivery p99 only from 2.5 s to 2.3 s, and cost 220 MB more; hence the lower limit.

## Idling

The real server idled at 0.28 to 0.35 of a core, well above the benchmark's figure. Three quarters
of it was Go's scheduler: a host's 75 ticks arrive together and wake every one of 32 threads. With
`GOMAXPROCS` 8 it is 0.13 and with 4 it is 0.10 (600 stores, 100,000 regions), so `quarry feed`
uses 8 cores unless told otherwise.

| Tick | Idle, 32 threads | Resolved lag p99, idle | In `firehose`'s calm windows |
|---|---|---|---|
| 100 ms | 0.35 core | 121 ms | 233 to 272 ms |
| 50 ms | 0.46 core | 77 ms | 208 to 215 ms |

100 ms ships: the 40 ms would cost twice the messages, on machines that also carry heartbeats.

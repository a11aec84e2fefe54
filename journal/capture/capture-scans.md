# A resumable stream, and one scan for all of the past

The problem: ordinary events stopped every feed. Stores that returned from a takeover stopped all
deliveries, a large open transaction stalled other stores' subscribers for 19 to 81 s, and a busy or
slow range attached again from the start for ever. There were three causes. A connection *was* the
source, so losing it lost everything. History went down the same queue as live events, unbounded and
with no record of progress. And holds and contested ranges were lists, walked under a shared lock.

All figures are from a 32-core machine that was building and testing other things (load average 25 to
160), on 14 or 18 of its cores. They show proportions.

## The stream

Events have positions in one run of a store, in one ring. The plan was that a stream which cannot resume
restarts with the present state. Two things were wrong with that: the state of a large transaction is
unbounded, and a relay that filters by key would have to resend it whenever a server's ranges change.
So the stream has no state at all. Holds and the tick come with the scan that attaches their keys, and
**any gap means attach again**. Relays can then drop, repeat or reroute as they like.

A filter can race with a scan: events cut by old ranges may follow the scan's position. An ordering
rule for relays would have been easy to break unnoticed. Each batch carries its filter's version
instead, and the frontier treats what an old one cut as lost.

## The scan

A request is stateless and its answer bounded. Each scan has a connection to itself, so cancelling is
closing, and an 8 MiB answer delays no tick. The store sends keep-alives while `Storage` works, which is
why no scan needs a deadline.

| Case | What happens |
|---|---|
| The piece fills in the middle of one key | That key's floor rises to the last change read |
| More is committed during the scan than is kept | The keys move to a frozen source at the answer's tick, so even their resolved timestamp advances |
| One `History` call stalls | The store answers without that range, which gets a scan of its own |
| History has expired | The range is asked for again by exact standing, and only what is still refused skips ahead |

Budgets are each store's own. What is shared (large answers, kept events, the reader's 64 MiB) only makes
a piece larger and is not waited for, since a dead store would hold it. The one exception is a read that
meets a single value larger than it asked for.

Every first piece was small at first. With `History` taking 20 s a call (`silent-scan`), that made two
calls, and 40.2 s to converge. Half the large pieces now go to first scans: 20.2 s.

## Holds

Coalescing a large transaction into a few range holds was dropped on paper: it holds the healthy keys
between them. Holds are in a treap with subtree minima, so a range's lowest, cutting it out and pasting
it in are logarithmic. The frontier has one for all keys, since a key has one source, and so a Leave does
not touch holds. A store announces a write at once if 1,024 are unannounced, which bounds a tick. With
100,000 keys open, a tick holds the store's lock for 54 ns, and a release and adoption for 1.8 µs.

## Stores that return

A deposed store used to take its old keys, and the owner had to ask for them back. Now no store takes
keys from a live one that has ticked later. It waits for its own next tick, or for the other's Leave.
From any connected store it also [needs the map's word](../bugs/PL19-feeds.md).

## Watches

Under the lock, a round copies the ticks and the zones that changed. The minima are worked out beside
live events. Zones are split at 4,096 pieces, so a new watch no longer costs by the size of the map.

| 2 million regions, 600 stores | Under the lock | Whole round, first try | Skipping zones that nobody watches |
|---|---|---|---|
| 20,000 narrow watches (was 21 ms, all under the lock) | 0.05 ms | 11.8 ms | 1.2 ms |
| 60,000 | 0.03 ms | 18.9 ms | 7.8 ms |

Flattening the zones' views for the cache was tried first, and gave little (14.4 to 13.2 ms): the time
was in the gaps *between* watches, which have most of the stores.

## Attaching a million regions

The aim was well under a second, and **it is missed**. The cost is cache misses in one goroutine.

| | Frontier alone, 1 million (`BenchmarkAttach`) | Over sockets, 2 million (`BenchmarkStart`), and the old protocol run beside it |
|---|---|---|
| Whole answers, one after another | 3.2 s | |
| 27 ranges an answer, to keep stores side by side | 2.1 s | |
| And leaves searched by abbreviated keys | 1.7 s | 8.4 and 7.1 s, against 5.4 and 4.5 s |
| Long answers, merged in key order | 1.7 s | 4.0 s, against 4.1 s |
| And a path hint, and a shortcut in counting | 1.4 s | 3.0 s, against 3.6 s |

Small answers looked right in the first column and were a regression in the second. The likely reason
is that over real sockets some stores run far ahead. The merge makes the order certain. What is left is
spread over seeking, splitting leaves and splitting zones; a bulk loader, or a frontier in parallel
parts, is the next thing to try.

Live changes are cheap: `BenchmarkIntake` takes in 4.7 million of 100 bytes a second from 16 stores, with
no log behind it.

## The cases

| | Limit | Measured |
|---|---|---|
| `stores-return`, resolved lag p99 | 6,000 ms | 4,194; 4,293 in a run void for the simulator's lateness |
| `large-transaction`, delivery and resolved lag p99 | 250 and 500 ms | 50 and 142; 64 and 164 |
| `busy-store`, resolved lag p99 | 5,000 ms | 1,827; 1,966 and 2,556 in runs void for the simulator's lateness |

## What the model found

`TestAnyInterleaving` now has a clock of three speeds, history that is read in small pieces while the
world goes on, paths that resume early, late or filtered by stale ranges, ranges that start and stop,
successors that start from saved progress, and discarded history. With one store frozen and writes in the
middle of every scan, each other key must reach the latest tick within 300 round trips.

Seed 6898 of the first 10,000 found a real bug. A `Store` that was closed in mid-scan hears of no
release, so it sent history that its successor had half deleted. Such a scan is now refused. Seeds 0 to
9,999 then passed.

| Planted bug | Seeds of 300 that failed |
|---|---|
| A scan carries no holds | 274 |
| A tick passes an open write (`test/planted`) | 269 |
| Kept events are dropped | 240 |
| A range in transit holds nothing (`test/planted`) | 230 |
| A hot key's piece records no progress | 134 on an earlier run; the last did not end |
| A whole range expires with its lowest key | 122 |
| An answer is applied before the stream reaches it | 96 |
| A gap goes unnoticed | 55 |
| A scan outlives a Stop; a Leave | 50; 44 |
| A release in mid-scan goes unnoticed | 18 |
| A store is not asked for keys taken from it | 13 |
| A stale filter is trusted during a scan; after it | 4; 1 |
| A closed store's scan is trusted | 0; it has a scenario test |

The model leaves out sockets, relays' own code and the store's timers. The capture's tests cover the
timers with a fake clock.

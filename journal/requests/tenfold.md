# Two million heartbeats a second at 20 million regions

For a long time `tenfold` kept its limits until the replicas began a snapshot, and then fell behind. The
cause was one goroutine, the one that applies the log, waiting for memory. [The second half](#on-a-quiet-machine)
of this page finds that. **The target is still missed:** the final runs, in [runs.md](../measuring/runs.md), had p99s of 39, 15 and 220 ms,
and all were void. That goroutine is still busy over half the time, so a slower spell of the machine shows at once.

The figures of the first half are from one 32-core virtual machine that other work was sharing, with a load average
from 12 to 66. The same code was up to twice as slow at the top of that range, so only pairs that
ran side by side are fair comparisons. Every simulator run was void, because its stores were late.

    go test ./internal/replica/state -run '^$' -bench Contended -regions 20000000

applies entries on a schedule, while the index's worker, size queries, a scanner, lookups and
snapshots share the tree's lock. It has no sockets or disk.

## Bottlenecks, in the order met

1. **The index's worker never published.** Go's read-write lock gives a reader one hold for each
   write, so the worker got 512 slots for each entry of thousands. It now takes up to 8,192.
2. **The index cost 570 ns a report**: three map lookups for the stores' totals, and a climb of the
   tree with one cache miss after another. A slot that changed only in size is now reloaded as 24
   bytes, stores have dense numbers, and 128 changes climb a level at a time: about 240 ns.
3. **Decoding and finding IDs were inside the lock.** They now come before it, where readers overlap
   with them. The slot found is only a hint, checked again under the lock.

   | 20 million regions, 1,280 reports an entry | Before | After 1 to 3 |
   |---|---|---|
   | Most heartbeats a second | 2.4 M | 3.1 M |
   | The same during a snapshot | 1.6 M | 2.2 M |
   | Size p99 at 2 M/s | 117 ms | 1.2 ms |
   | The same during a snapshot | 138 ms | 3.2 ms |

4. **Two small structs cost 85 ns a report** in the profiles, by being built in memory and read back
   at another width: the ruling, which had five fields, and the time a region was heard. Fixed
   together with shorter snapshot steps and a reshape that starts from the region's own leaf, and
   not measured apart.
5. **Setting a state aside for a snapshot encoded it**, while reports waited. It is now copied as it
   is. Side by side at 6 million regions, with entries of 480, 1,280 and 3,520 reports: from 2.2, 3.3
   and 3.7 M/s to 2.5, 3.4 and 4.4. A state now takes 80 bytes, and with this among the changes the
   largest replica's peak went from 5.0 to 5.8 GiB.
6. **Applying waited for readers that were asleep.** The lock was handed to all of them, and waking a
   core takes long here. Now they are only woken, and insist after two entries; the writer spins for
   200 µs before it sleeps. With three mappings of memory made ahead in place of one, side by side at
   4 million regions during a snapshot: from 2.8, 3.7 and 5.1 M/s to 3.9, 4.3 and 5.2.
7. **Shorter steps starved the snapshot**: under a saturating first load, 480 MB took a minute, and
   the log cannot be cut meanwhile. A step now does at least one span for eight changes.
8. **The simulator's stores** grew slices of a second's notes while holding up their own clock: 3%
   of a host's profile. The notes are now kept in pages.

At the end, at 20 million regions during a snapshot, with entries of 1,280 reports and 4 M/s offered,
it applied 3.87 M/s with a size p99 of 1.6 ms (one run). The aim of 4 M/s is **missed by 3%** there;
larger entries were not measured at that size.

## The simulator, 30 seconds a run

| After | Heartbeat p50; worst p99 | Size, worst p99 | Other load |
|---|---|---|---|
| 1 to 3 | 6.6 s; 28 s | never answered | heavy: load average 55 to 65 |
| 4 and 5 | 354 ms; 4.7 s | 627 ms | a fault test |
| 6 to 8 | 299 ms; 2.3 s | 253 ms | one core, in the second half |

The last run shows what is left:

| Seconds | Heartbeat p99 of each second | Size p99 |
|---|---|---|
| 0 to 6, no snapshot | 8 to 15 ms | 9 to 13 ms |
| 7 to 26, all three replicas writing one | 96 to 3,310 ms | 54 to 358 ms |
| 27 to 29, catching up | 16 to 20 ms | 13 to 20 ms |

## What failed, and what was not known then

- **Sharing a large entry between cores works in the benchmark and hardly in a server.** Helpers did
  4% of the preparing on the leader and 14% on a follower. I suppose that they queue behind the
  goroutines that write answers, or wait for a core. The index's helpers did little more.
- **Why a snapshot tips it over is not proved.** The leader's applying goroutine used 21 of 30
  seconds, 350 ns a report, so it also waited while it was behind. Its spinning for the lock was 1.2 s.
  The snapshot's walk took 9.8 s (490 ns a span), and first touches of memory for what was set aside
  1.6 s. Syncs rose from 7 ms to between 10 and 30, with three snapshots on one disk. An execution
  trace of the leader, or replicas on machines of their own, would tell these apart.
- **At this load a snapshot is being written most of the time.** It takes about 22 s, and the next is
  due after one to one and a half times its size in log, which is 25 to 40 s.

## On a quiet machine

Machine A of [runs.md](../measuring/runs.md), with nothing else on it. Its speed still drifts: the same first load took 82
to 96 s. *Mid* is `tenfold`'s rates on 8 million regions with a 4 s interval, which sets up in a third of the
time. Each row is one run, and each was void, its stores 2.5 to 9 ms late. The cost is the applying goroutine's
processor time for a report on the leader, from its profile; at 500 ns it would have no time left.

| Version | Work | Cost, ns | Worst p99: heartbeats, lookups, sizes |
|---|---|---|---|
| 77b0bec | Full, 50 s | 420 | 152, 117, 75 |
| Prefetch and small chunk tables (9406d85) | Full, 40 s | 310 | 14, 12, 10 |
| And the simulator's threads favoured (2b654a7) | Full, 45 s | | 328, 88, 58 |
| Without that, entries reused | Mid, 25 s | 354 | 44, 15, 13 |
| Prefetching between reports, answers apart (438f165) | Mid, 25 s | 354 | 77, 34, 26 |
| Prefetching in tight loops, answers apart (e3e10a5) | Mid, 25 s | 275 | 12, 10, 7 |
| The simulator's workers checking in turn (63907b3) | Full, 60 s | | 9, 10, 11 |

The 77 and the 328 each include a stall of the simulator's own ([simulator-lateness.md](../simulator/simulator-lateness.md)).

9. **The snapshot was only the last straw.** The applying goroutine was busy 84% of the time, so any delay
   took many times as long to work off. I had suspected the lock and the shared disk. In a later trace it waited for
   the lock for 13 to 22 ms in 4 s.
10. **Each cache miss was two.** An array's table of chunks was 940 KB for the records, so finding an
    item's address missed before the item did. Overlapped loads cost 70 to 120 ns each in the server, and 20 in a
    flat array of the same size. Chunks are now four times as large and named by one pointer: 49 KB.
11. **A load that only warms the cache still has to finish.** A prefetch instruction does not: 14 ns against 20
    alone, and 56 against 73 with 41 ns of other work for each item. Go has no intrinsic, so it is ten lines of
    assembly for each of two architectures. 10 and 11 went in together. Sharing an entry between cores was
    removed with them, since it had hardly ever happened.
12. **The leader made 200 MB of garbage a second**, three quarters of it by growing a fresh buffer for each entry, and
    collected every 2 s for 30 ms. Entries are reused. The client also allocated an answer for each report.
13. **Waking the connections took 43 ns a report**, 1.2 µs for each message. Another goroutine does it now.

### What failed

- **Prefetching a few reports ahead, between the work on each** (438f165), which is the textbook way and needed no
  hints. It hid nothing: prefetches still took 86 ns a report, and all of it was now under the lock, so lookups
  got worse. My reading is that on a virtual machine the cost is the nested page walk, that a prefetch
  waits for its walk, and that walks overlap only if they are a few instructions apart. In tight loops the same
  prefetches take 52 ns. There were no hardware counters to prove it.
- **Preparing entries on a second goroutine** was worked out and not built. Finding IDs needs the tree's lock, so
  only decoding would overlap: 50 ns, less two wake-ups an entry.
- **Fewer snapshots** would have hidden the trouble at the price of disk and of time to restart. Not tried.

What is left of the 275 ns: decoding 52, finding IDs 47, the records' misses 27, judging and updating with the
splits and merges 76, checking 23, and spinning for readers 24.

## The hash of an ID

A change that did not touch heartbeats moved the tree's cost for a heartbeat from 46 to 62 ns, in `BenchmarkMap/ShortHeartbeat` at 2 million regions.
The profile put it in `maphash`, which takes three calls for one integer; the code was the same, at other addresses. The hash is now two multiplications,
inlined: 44, 42 and 45 ns, against 49, 47 and 47 before either change. With 1.2 million IDs that were consecutive, shifted by 20 or 43 bits, multiples of 1,000 or random, and 30
seeds for each, an ID lay 0.66 to 0.67 cells from its place.

## The first load

Setting up `tenfold` took 186 s. A quarter of it, on one replica and six cores of a busy machine, showed three steps in a row: the hosts open in 4 s,
the applying goroutine takes 5.5 µs a region, and the simulator's watch then reads the whole map at 2.5 µs a region. Nothing waited for the client or for admission.

| Change | Gain by itself |
|---|---|
| New regions' places are searched for 32 at a time, in the tree and in the index | `BenchmarkLoad/random` at 4 million regions: 3.6 to 2.4 µs. Setting up the quarter: 64 to 51 s |
| A host's stores take turns of 64 regions | None: 53 s. Each store's regions were in random order |
| They take turns, each in key order and by the same share of its regions | 39 and 41 s. This is a change of the simulator, and makes the tree's work easier |
| The watch reduces one update while it receives the next; IDs and leaves are fetched ahead | Not measured apart |

Each is one run, and the same build varied by a third between hours. What is left is spread thinly: in key order and in the cache, a new region still costs 1.5 µs.

## The largest split

`BenchmarkLargestSplit` takes 28 to 41 ms in the tree for 16,384 pieces, and 4 to 8 ms for 512 pieces with keys of 16 KB. That is 2 µs a piece, of which searching
is a third and copying an eighth. **Wrong guess:** that rewriting leaves of 32 KiB was the cost. Leaves of 4 KiB were no quicker. The tree alone cannot bring
such an entry under 20 ms, and every later entry waits for it.

## What is serial

At 1.2 million heartbeats a second on a busy machine, the leader's applying goroutine took 410 ns a report: 170 before the lock and 240 in it. Others hold the tree meanwhile:
the index for 90 ns a report, map watches for 85 and a snapshot for 57. At 2 million a second there are 500 ns for all that cannot overlap, so on a slow machine it falls behind with most
cores idle. This is read from one profile, and was not cured: preparing the next entry on a second goroutine would take the 170 ns off that path.

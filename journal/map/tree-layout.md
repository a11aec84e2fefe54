# The region tree's layout: flat slabs, not a B-tree of pointers

Unless stated, figures are from one 32-core virtual machine (Intel Xeon, 2.3 GHz) that other work was
sharing. They compare options with each other; the waits are not figures for the product.

## The problem

A replica holds 2 to 20 million regions, applies up to 2 million heartbeats a second on one
goroutine, and should fit 2 million regions, size index included, in 512 MiB. That leaves about 190
bytes a region for two ordered structures, with keys of about 32 bytes.

## Both sides, in a replica

`experiments/treelayout/pointers.patch` gives the real tree an object and a key for each span,
`tidwall/btree` by key and a Go map by ID. It keeps the rules, snapshots, packed peers and size index,
and passes the map's tests. The collector has Go's defaults.

    experiments/compare.sh "map --duration 40" product treelayout/pointers

Three alternating runs of each at 77b0bec, on machine B of [runs.md](../measuring/runs.md). A star marks a void run
(the simulator was 2 to 12 ms late), so only the large differences stand. Times are in milliseconds,
and p99 is the worst window's.

| Work | Layout | Heartbeat p50 | p99 | Lookup p99 | Busiest replica's cores | Peak MiB |
|---|---|---|---|---|---|---|
| `map`, 40 s | Slabs | 1.74, 3.12, 2.02 | 6.7\*, 12.0\*, 7.0 | 7.5, 10.3, 6.7 | 2.70, 2.46, 2.90 | 627, 624, 625 |
| | Pointers | 1.82, 1.70, 2.18 | 6.5\*, 6.1\*, 7.3\* | 9.2, 8.1, 8.0 | 3.14, 3.01, 3.11 | 1,323, 1,230, 1,296 |
| `rated`, 10 s | Slabs | 9.6, 8.3, 7.5 | 24.7\*, 19.7\*, 18.2\* | 13.6, 10.3, 13.7 | 3.49, 3.57, 3.57 | 624, 620, 612 |
| | Pointers | 9.9, 9.4, 8.1 | 38.1\*, 24.3\*, 30.7\* | 18.8, 14.6, 12.1 | 3.89, 3.73, 3.79 | 1,166, 1,161, 1,169 |
| `map` at a million a second, 20 s | Slabs | 4.4, 2.5, 3.3 | 18.6\*, 8.4\*, 11.6\* | 15.4, 9.8, 8.8 | 3.22, 3.26, 3.24 | 667, 649, 658 |
| | Pointers | 11.3, 235, 4.4 | 473\*, 713\*, 188\* | 2,621, 3,408, 614 | 4.28, 3.26, 4.09 | 1,479, 1,592, 1,570 |

The last work is `map` with `heartbeats.interval_s` set to 2.

- **On `map`, latency does not tell them apart.** I had expected collections to show in the p99. Pointers
  take about 0.4 cores more and twice the memory, which is past the limit of 1 GiB.
- **On `rated` pointers were over 20 ms in every run**, and 5 to 13 ms above slabs in the same round.
- **At five times the rate they fall behind**, and left some work unanswered in every run (3%, 14% and
  under 0.5%). That was not profiled, nor was a tuned collector tried.

Slabs ship.

## Both sides, alone

`experiments/treelayout` has the obvious tree (an object a region, `tidwall/btree`, a Go map by ID)
and drives either one. It loads in random order, then applies heartbeats on a schedule while
another goroutine makes garbage. The pointer tree does less: no validity checks, dirty set or snapshots.

    GOMAXPROCS=8 go run ./experiments/treelayout -layout slabs|pointers

| 2 million regions, 200,000/s, 100 MB/s of garbage; three runs | Slabs | Pointers |
|---|---|---|
| First report | 2.3, 2.2, 2.3 µs | 6.0, 5.6, 6.1 µs |
| Heartbeat | 119, 103, 119 ns | 249, 214, 252 ns |
| Lookup by key | 1.1, 1.1, 1.1 µs | 2.4, 2.2, 2.4 µs |
| One collection | 5, 4, 5 ms | 255, 264, 243 ms |
| Collector's core-seconds in 30 s | 0.13, 0.04, 0.04 | 5.0, 5.7, 5.3 |
| Wait, p99 (about 1 ms of it is the timer) | 4.8, 1.1, 1.1 ms | 5.5, 5.3, 5.4 ms |
| Peak resident, driver included | 369 MiB | 1,850 MiB |

The first run had a load average over 20, the others under 10. At 8 million regions, 2 million
heartbeats and 300 MB of garbage a second (one run), p99 was 2.8 ms against 217 ms, and memory
1.3 GiB against 6.7.

## What the slabs look like, and why

My first sketch was a B-tree of slot numbers with whole keys in an arena. On paper that came to 247
bytes a region with the index, so I never built it. Instead:

- A leaf is one block of **front-coded keys**, sized to its contents (`internal/replica/keytree`). Tree and
  index use the same code. Because a sparse leaf costs only what it holds, leaves are never merged,
  only dropped when empty, and that removed the hardest part of a B-tree.
- A span is an **80-byte record** with no keys: it names its leaf, and ends where the next one starts.
  Three peers pack into one word.
- The **ID table** is extendible hashing with 8-byte cells, so growth splits one 8 KiB segment.

Measured: 136 bytes a region in the tree and 65 in the index. That is 401 MB at 2 million regions
(390 after a restore) and 3,943 MB at 20 million. The aim for the two was 380 MB: **missed by 5%**.
I had estimated 186 bytes; the ID table is only half full at 2 million, and I left out free blocks.

## Bottlenecks, in the order met

`go test ./internal/replica/regionmap -run '^$' -bench .` takes `-regions` and `-prefix`.

1. **Growth stalled, though nothing is copied.** An entry of 64 first reports took 4.8 ms at p99.9.
   I had guessed 0.1 ms for zeroing a huge page; here its first touch takes milliseconds. A goroutine
   now touches the next mapping before it is needed: 0.25 to 0.39 ms (a69f81d, then f7a5421).
2. **Walking a leaf was a chain of dependent loads**, since each key's header said where the next
   one was. With the headers together, and the leaf's cache lines loaded at once (e42e1c0), a scan of
   2 million regions went from 559 to 151 ms, a snapshot from 682 to 263 ms, and a size query with
   cold keys from 5.9 to 2.7 µs.
3. **Long shared prefixes were compared again at every step of a search.** A descent now carries
   the prefix known to match (6db9fe4). With 8,000 shared bytes a lookup went from 7.1 to 3.2 µs and a
   repeated size query from 11.2 to 2.9 µs. With ordinary keys that query went from 0.6 to 0.7 µs.

Taking features out again, at 2 million regions:

| | Heartbeat | Lookup |
|---|---|---|
| As shipped | 110 ns | 1.06 µs |
| Without loading 64 heartbeats' cells and records together | 330 ns | 0.99 µs |
| Without huge pages | 130 ns | 1.28 µs |

So overlapping the misses is most of it. I had expected more from huge pages.

| At the end | 2 million | 20 million |
|---|---|---|
| Short heartbeat: tree; index | 110; 152 ns | 142; 262 ns |
| Full heartbeat, tree | 607 ns | 798 ns |
| A split and a merge | 5.2 µs | 6.6 µs |
| Lookup by key; by ID | 1.1; 0.8 µs | 1.9; 1.2 µs |

## What it costs

Memory outside the Go heap must be freed by hand (`Map.Close`), and heap profiles do not show it
(`Stats.MemoryBytes` does). Freed records and blocks are reused, but go back to the system only at
a restore. The heap that is left is so small that the collector needs a floor. The race detector sees
only a pool's first 4 MiB, which is why small pools stay on the heap.

# The region tree's layout: flat slabs, not a B-tree of pointers

All figures are from one 32-core virtual machine (Intel Xeon, 2.3 GHz) that other work was sharing.
They compare options with each other; the waits are not figures for the product.

## The problem

A replica holds 2 to 20 million regions, applies up to 2 million heartbeats a second on one
goroutine, and should fit 2 million regions, size index included, in 512 MiB. That leaves about 190
bytes a region for two ordered structures, with keys of about 32 bytes.

## Both sides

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
1.3 GiB against 6.7. At the rated load pointers would keep the 20 ms promise and miss the memory
limit; well before ten times that load they miss both. Slabs ship.

## What the slabs look like, and why

My first sketch was a B-tree of slot numbers with whole keys in an arena. On paper that came to 247
bytes a region with the index, so I never built it. Instead:

- A leaf is one block of **front-coded keys**, sized to its contents (`internal/keytree`). Tree and
  index use the same code. Because a sparse leaf costs only what it holds, leaves are never merged,
  only dropped when empty, and that removed the hardest part of a B-tree.
- A span is an **80-byte record** with no keys: it names its leaf, and ends where the next one starts.
  Three peers pack into one word.
- The **ID table** is extendible hashing with 8-byte cells, so growth splits one 8 KiB segment.

Measured: 136 bytes a region in the tree and 65 in the index. That is 401 MB at 2 million regions
(390 after a restore) and 3,943 MB at 20 million. The aim for the two was 380 MB: **missed by 5%**.
I had estimated 186 bytes; the ID table is only half full at 2 million, and I left out free blocks.

## Bottlenecks, in the order met

`go test ./internal/regionmap -run '^$' -bench .` takes `-regions` and `-prefix`.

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

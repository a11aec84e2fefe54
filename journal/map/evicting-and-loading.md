# What it takes to evict a region, and to add one

All figures are from four cores of a **shared** virtual AMD EPYC with a load average of 60. Two builds ran side by side, so that both had the same noise.

## Evicting

Replacing a region took about a microsecond. That bounds a [broad change](../bugs/WP1.md), the sweep after a wide merge, and every merge at `tenfold`.
A third to a half of it was one cache miss after another in the tombstones' Go map. In a profile of `tenfold`'s mix, that map was 8% of applying.

| Change | Its share of `BenchmarkBroadChange`'s profile |
|---|---|
| The tombstones are in an open table, whose cells are fetched a leaf at a time | 32%, then 18% of a smaller whole. Over half of what is left is growing the table |
| A leaf loses all its keys in one write | 16%, then 8% |

The largest broad change took 326 and 324 ms before, and 201 and 233 after. In a third pair the cores were taken away, and it had 690 and 822. The table takes 32 to 64 bytes an ID, about a tenth more than Go's.

New IDs, the neighbours of a merge and the next tombstones to be compacted now have their cells fetched ahead too. That was not timed by itself.

## Paying for a sweep

Every entry swept 256 spans, so the price of a mass eviction rose with the rate of entries. At 2,500 a second it took 65% of the applying goroutine, and heartbeats waited 130 to 200 ms.

From cluster version 9 an entry pays 8 spans, and 96 for each millisecond of the log's clock since the last, up to 256. That is about 116,000 a second at that rate, against 640,000. The sweeper does the rest between entries.
The last entry's time was in snapshots already. **The cost** is that the debt for a million regions lasts 9 s on a busy cluster, and refunds and compaction wait for it.

A lower price for each entry was not chosen: an idle cluster has one a second, and would take eight hours.

## Loading

A new region takes 2 to 3 µs, where a heartbeat takes 0.2. **I expected one cause, and there is none.** At 8 million regions, with the misses already fetched together:

| Step | Share |
|---|---|
| Its keys enter a leaf, which is copied for the readers | 26% |
| Finding its place, and judging it | 20% |
| Fetching ahead | 10% |
| Its record, peers and ID, and the counts above its leaf | 16% |
| Checking it, and that its stores exist | 9% |

Two of those could be cut. Both ends of a region that falls inside a gap now enter the leaf in one write, and a store is known from an array of IDs, without its record.
Together they took `BenchmarkFirstLoad` at 4 million regions from 2,238, 2,369 and 5,608 ns to 2,006, 2,145 and 5,365. They were not timed apart.

**What stands in the way.** The regions of one entry fall in as many leaves, so sorting them would share no write. Each leaf is about ten cache lines read and ten written, which with the record, the ID and the
nodes makes a limit of about 0.7 µs. Getting there takes several goroutines in the tree, whose rules depend on the order of reports.

# No entry over 2 ms

Every heartbeat waits for the entries before its own, so the aim is that none takes over 2 ms to apply. [long-splits.md](long-splits.md) has the worst of them. This page has the rest.

## How they were found

`BenchmarkBadDay` applies entries of 64 KiB, each of one kind of report, to 2 million regions after emptying the caches. And a build that logged each entry of over 1.5 ms of its thread's time ran a tenth of
`tenfold` and a fifth of `bench/badday/third.json`. All ran on four cores of a virtual AMD EPYC, which other work shared.

| An entry of | ns a report | ms | Since |
|---|---|---|---|
| Heartbeats | 57 | 0.2 | |
| Full heartbeats | 685 | 0.5 | |
| Takeovers, in full | 994 | 0.7 | |
| Takeovers, short | 197 | 0.8 | |
| Outdated full reports | 1,038 | 0.8 | |
| New versions | 1,806 | 1.4 | |
| **Outdated heartbeats,** as from a store that returns | 1,413 | **6.1** | 750 ns, and 3.2 ms |
| **Announcements that went ahead,** which doubled an entry to 1,500 | | **2.4 to 4.1** | An entry ends at 512 |
| **Any that reshapes 750 regions while tombstones are ripe,** at two for each | 2,000 a tombstone | **3 more** | 256 in an entry |

In the two real runs the only such entries were those of the first load. **So my guess that a mass takeover makes long entries was wrong:** its reports cost a microsecond each, and come spread over many stores' ticks.

## What changed

- **Outdated heartbeats** are answered with what the map holds. That took a chain of cache misses and three copies for each. They are now fetched 16 at a time, and the answer is encoded from lent memory. The two were not timed apart.
- **An entry ends at 512 full reports,** once it has 32 KiB. A shorter one would be followed by a pause. This shortens no queue: it lets the first reports be answered sooner, and keeps half of each entry's time for a backlog of heartbeats.
- **From cluster version 8 an entry compacts at most 256 tombstones,** unless they are as many as memory allows. A whole cycle's ripen at once, and nothing needs them gone soon.

The last two rows' new times follow from their counts, and were not measured.

Two more came later. Each figure is one run of `BenchmarkBadDay` on crowded cores, which were about 1.6 times as slow as those above.

| Entry | Change | Before, ms | After |
|---|---|---|---|
| 4,300 outdated heartbeats | Past the first 128, whoever answers explains them, from the map as their entry left it | 5.1 | 1.4 |
| 740 reports that each replace 16 regions | Once such reports have touched 512 spans, the entry asks for the rest again. This is a rule of cluster version 8 | 19, 24 | 2.7 |

A real entry has at most 512 full reports. **The second change costs the stores that merge:** a tester, which is a model, timed 24,000 merges of 10 regions at 2.0 s against 0.75, since each message went about five times.
Making evictions quicker would not have been enough: the profile is flat, with a quarter in the tombstones' map. And a new verdict would have broken stores, which all obey *send in full* already.

## What failed

Decoding heartbeats without branches took 23 to 27 ns each, against 30 to 31. That is a seventieth of a core at `tenfold` for 40 lines, so it was dropped. In a cluster decoding takes 57 ns, so the rest is probably memory that another core wrote.

## What is left

| Entry | ms | What would cure it |
|---|---|---|
| One split or merge whose 512 pieces each replace 16 regions | 12 or more, by its counts | It must appear at once. The leader could charge its store afterwards |
| Beginning a snapshot, with 6,000 stores and 3,000 subscriptions | 1.7 | With the most of both it is 45 ms, and a tick 6.6. More sections could be captured and encoded later |

# A long split in steps

## The problem

A split of 16,384 pieces was one entry of 1 to 16 MB ([KB3](bugs/KB3.md)). Every later heartbeat waited until it had been sent, synced and applied, and applying alone took 15 to 28 ms. With compaction due it also
compacted two tombstones for each piece. To keep that to a hundredth of the time, a store's long splits were held to 1 MiB a second, so an import's splits waited for 0.4 to 2 s, with their store's heartbeats behind them.

Readers must see a split whole or not at all, also if its leader dies.

## Options

| Option | Result |
|---|---|
| Cut it into independent entries | Built earlier, as `experiments/bounds/cut-splits.patch`. Readers see half a split |
| Apply it in steps, and make readers of its keys wait | Rejected on paper. Lookups, scans, watches, the index and snapshots would each need a rule for keys in flux |
| Apply it lazily, as wide merges are swept | Rejected on paper. A dozen rules ask whether an ID is known, or how many spans there are, and each would have to ask the waiting pieces too |
| Let later heartbeats overtake it inside the replica | Rejected on paper. It does nothing for sending and syncing, and reads would still wait |
| **Send it in parts that wait in the state, and make the last step short** | Chosen. No reader changes at all |

## What was built

1. **Parts.** From cluster version 8 the leader cuts a split of over 512 pieces or 256 KiB of keys into entries of about 60 KB. Each is decoded and checked when it is applied, and does the compaction,
   the sweeping and the growth of the ID table that its pieces would have brought about. One split waits at a time, in the snapshot too, so that state takes 20 MB at most. A new leader's first entry drops it, and the store sends it again.
2. **Series.** New pieces that differ only in ID, keys and size are judged once, as one region, which is then divided. `TestSeriesAgreeWithTheRules` compares verdicts and snapshots with judging each.
3. **Splicing.** Their keys are written into full leaves, once each.
4. **Pacing.** A split waits for its store's bucket only before its first part. The bucket holds 6 MiB and refills at 2 a second, where both were 1.

## Each change by itself

`BenchmarkLongSplit`, on 2 million regions and four cores of a busy virtual AMD EPYC. The median of the longest entry, in ms:

| | 16,384 pieces | The same, with 8 MB of keys |
|---|---|---|
| One entry | 15.3 | 28.1 |
| Parts and series | 5.6 | 9.8 |
| And splicing | 4.2, as a profile's mean | Not timed |
| The first and the last again, on cores shared with a test run | 17.4, then 6.0 | 45.3, then 15.1 |

Any other part takes 0.2 ms. A small copy of `bench/badday/import.json`, with 400,000 regions and everything on four cores, gave these worst windows. The simulator was up to 100 ms late in each.

| Build | Worst window, ms | From a split's arrival to its answer |
|---|---|---|
| Before | 430, 2,089 | Up to 1,484 |
| Parts of 29 KB, and the larger bucket | 200, 137, 157 | 2.4 ms for each part: 109 for 14,000 pieces |
| Parts of 60 KB, that do not take turns with short entries | 135, with much stolen | 34 to 80 for 14,000 pieces |

**My wrong guess** was that the queue's window would set the pace. An entry under 32 KiB is followed by a pause of 1 ms, so that reports gather, and parts took turns with such entries.

## What is left

- **The last step of the largest split is twice the aim of 2 ms,** which holds up to about 8,000 pieces. The roofline is about 100 ns a piece, and it takes 250. The profile is flat: two visits to the ID table take 45%, and the keys 35%.
  Filing the IDs on a second goroutine could save a fifth.
- **Pieces that are no series are judged one by one,** at 0.5 to 1 µs each: those of a repeated or outdated split, those of 2 GiB or more, and those that each name other stores. The bucket is priced for them.
- A split takes a round trip for each 256 KiB, and waits for other stores' long splits.

## A tester's trials

A model that wrote none of this read it, and tried it on real processes for 25 minutes. Four stores divided their ranges again and again, in 1 to 16,384 pieces with keys of up to 12 KB, while readers held each range's size against whole splits.
Leaders were killed, paused and moved, replicas wiped, and backups taken and restored: 3,100 splits in all, also under TLS, through a gateway, during an upgrade from v0.7.0, and under the race detector. The simulator ran such splits under six faults too.
No reader saw half a split, the replicas ended alike, and no timestamp led the clock by over 36 ms.

It found that a split short enough for one part dropped another store's that was waiting, which then took up to 4.5 s of retries. With the fix the same trial's slowest took 0.8.

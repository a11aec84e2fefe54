# A long split in steps

## The problem

A split of 16,384 pieces was one entry of 1 to 16 MB ([KB3](../bugs/KB3.md)). Every later heartbeat waited until it had been sent, synced and applied, and applying alone took 15 to 28 ms. With compaction due it also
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
2. **Series.** Pieces that the map lacks, and that differ only in ID, keys and size are judged once, as one region, which is then divided. `TestSeriesAgreeWithTheRules` compares verdicts and snapshots with judging each.
3. **Splicing.** Their keys are written into full leaves, once each.
4. **Pacing.** A split waits for its store's bucket only before its first part. The bucket holds 6 MiB and refills at 2 a second, where both were 1.
   Its parts have twice the usual window. Each piece that was in no series, or whose ID is not new, costs its store 0.15 ms more of the bucket, afterwards.

## Each change by itself

`BenchmarkLongSplit`, on 2 million regions and four cores of a busy virtual AMD EPYC. The median of the longest entry, in ms:

| | 16,384 pieces | The same, with 8 MB of keys |
|---|---|---|
| One entry | 15.3 | 28.1 |
| Parts and series | 5.6 | 9.8 |
| And splicing | 4.2, as a profile's mean | Not timed |
| And looking up new IDs as the parts come | 4.3, likewise, on busier cores | Not timed |
| The first and the last row, on a quiet machine | 17.6, then 4.2 | 45.1, then 9.0 |

The early lookups took that step out of the profile, where it was a fifth, but no timing shows their gain by itself.
Any other part takes 0.2 ms. A small copy of `bench/badday/import.json`, with 400,000 regions and everything on four cores, gave these worst windows. The simulator was up to 100 ms late in each.

| Build | Worst window, ms | From a split's arrival to its answer |
|---|---|---|
| Before | 430, 2,089 | Up to 1,484 |
| Parts of 29 KB, and the larger bucket | 200, 137, 157 | 2.4 ms for each part: 109 for 14,000 pieces |
| Parts of 60 KB, that do not take turns with short entries | 135, with much stolen | 34 to 80 for 14,000 pieces |

**My wrong guess** was that the queue's window would set the pace. An entry under 32 KiB is followed by a pause of 1 ms, so that reports gather, and parts took turns with such entries.

## At full size

On 32 virtual cores, taking turns with e305841f under the same simulator, on seeds 9201 to 9203. These are worst windows in ms, with the stolen core-seconds. Only the first run of e305841f's import was void.

| Workload | e305841f | In parts |
|---|---|---|
| `bench/badday/import.json`, 20 s | 198 (3.8), 77 (1.1), 50 (2.7) | 60 (10), 53 (12), 76 (0.5) |
| Its worst second | 773, 829, 91 | 62, 60, 79 |
| Its lookups | 22, 12, 13 | 7.8, 10, 8.4 |
| `bench/crowd/split-long-keys.json`, 10 s, once | 32 (0.1) | **8.0** (0.1) |
| `bench/crowd/split.json`, 10 s | 20.5, 20.5, 19.7 (0.1 each) | **43, 46, 44** (0.1 to 0.3) |

**The last row was a regression, and my mistake.** That store splits with the same IDs each time. A series then took only IDs that had never been used, so every piece was judged, after two more lookups, and nearly four times as often: the rate had doubled, and parts are priced lower.
I had priced the bucket for the quick case, and had timed only that. A series now also takes IDs that left the map at a lower version, and slow pieces are charged for. In `BenchmarkLongSplit`, on busy cores and 500,000 regions, such a split's longest entry then took 11.7 ms, against 29 for one entry.
A fifth of the workload, with everything on four crowded cores, then gave 29 and 87, in turn with 71 and 242 for e305841f. The last steps took 5 to 10 ms of their thread's time, and came a fifth as often.
**At full size it then had 5.0 and 3.7,** in two valid runs of a0e47b37 on seeds 9211 and 9212, with nothing stolen. Those did not take turns with e305841f.
Part of that gain is that the store gets fewer splits through: each waits 2.75 s.

**The import still misses 20 ms.** Each piece counts as a heartbeat, so a window's p99 is the wait of its longest splits themselves. In the slowest seconds the simulator was 3 to 25 ms late, a split's last part waited 15 to 39 ms
to be proposed, and the slowest entry took 8 to 19 ms with its wait. The others' heartbeats were not measured apart. The roofline for 16,000 pieces is about 8 ms: two for the bytes, one commit, and four to apply.

A later run of the import, for 20 s had windows of 46 and 55 ms. It was void, with 4 core-seconds stolen. Parts were by then a third quicker to apply, since [ascending IDs](../../sdk/internal/distinct) need no map.
Four splits of about 11,000 pieces, and one that followed at once, were traced:

| Step | ms |
|---|---|
| The simulator makes the split, holding up its host, and saves it | 43 to 97 |
| The client checks and encodes it | 3, 4, 4, 28 and 32 |
| The leader reads it and cuts it into parts | 2 to 5 |
| The parts are committed and applied, but for the last | 10 to 24 |
| The last step | 4 to 6 |

So the leader alone takes 18 to 35 ms, against a roofline of about 6 at that size. The client's two slow turns were not traced. Fetching the keys ahead in the last step gained nothing.

## What is left

[splits-end-to-end.md](splits-end-to-end.md) has what was done about these.

- **The last step of the largest split is twice the aim of 2 ms,** which holds up to about 8,000 pieces. The roofline is about 100 ns a piece, and it takes 250. The profile is flat: the keys take 36%, and the ID table 35%.
  Filing the IDs on a second goroutine could save a third. IDs that have been used before are looked up in that step too.
- **Pieces that are no series are judged one by one,** at 0.5 to 2 µs each: those of a repeated or outdated split, those of 2 GiB or more, and those that each name other stores.
- **A split waits for a commit after each 512 KiB,** and for other stores' long splits. The leader also decodes and encodes it before the first part goes, which takes 2.5 ms or more. It could cut the bytes instead.

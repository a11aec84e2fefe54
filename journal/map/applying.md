# Applying: a short path, and an index that takes no turn

[frozen-states.md](frozen-states.md) continues this, and replaces the tickets and the locks.

## The problem

`tenfold` leaves 500 ns for a report on the one goroutine that applies the log, and it took 418 ([tenfold.md](../requests/tenfold.md)). The aim is 6 million
reports a second at 20 million regions, beside readers, the index and a snapshot. **That aim is missed:** with a snapshot these steps give 3 to 5 million, at 2 million regions.

With nobody else on the tree, a report took 226 ns in the profile: decoding 40, checking 26, finding its ID 40, fetching and updating its record 91, and splits 20.
The worker took 165: stores' totals 55, sums 54, taking the dirty set 19 and splits 16. Beside the others, the rate was about half of what 226 ns allows.

    go test ./internal/replica/state -run '^$' -bench Alone -benchtime 6000x
    go test ./internal/replica/state -run '^$' -bench 'Contended/entry=1280/snapshots/offered=100M' -benchtime 5000x

All figures are at 2 million regions, from a 32-core virtual machine with a load average of 60 to 480. One build varied twofold, and there
were no instruction counters. So only what shows in every round stands.

## Each step

Each row has those above it. *Alone* ran side by side on three cores, and is the median entry's cost in ns a report. *Contended* ran alternately on six cores,
flat out, and is in millions a second. The machine grew quieter during its first round.

| Step | Alone: applying | Alone: index | Contended | With a snapshot |
|---|---|---|---|---|
| Before | 263, 169, 201, 228 | 197, 101, 142, 174 | 2.4, 2.6, 2.4 | 1.5, 2.2, 1.7 |
| Short path (ae109935) | 242, 174, 179, 185 | 212, 151, 151, 154 | Not run | Not run |
| Tight prefetching (919b3e39) | 193, 129, 100, 160 | 164, 105, 69, 130 | 3.7, 3.6, 3.2 | 1.9, 2.2, 2.1 |
| Handing over (e4ece2c8) | Not run | Not run | 3.3, 4.9, 4.4 | 1.7, 3.4, 3.1 |
| Tickets (3c07efae) | 108, 106, 162, against 110, 96, 128 | 73, 72, 144, against 87, 58, 77 | 6.7, 6.0, 6.1 | 5.0, 3.9, 3.1 |
| Rejected: snapshots hand over too | | | 7.0, 5.2, 5.1 | 3.6, 3.7, 3.3 |

Earlier rounds, on three crowded cores, were worse for tickets. Against handing over alone they gave 4.3, 4.3 and 1.2 for 3.0, 3.4 and 1.8, and with a snapshot
2.0, 2.1 and 0.7 for 1.8, 2.5 and 0.8. Loading the map beside the worker took 10.8, 10.3, 8.9 and 10.2 s with both, and 14.9, 9.2, 9.6 and 9.4 with neither.

1. **The short path** is two predicates, one before the checks and one before the rules. Whatever fails them is treated as before, so they must only never say yes wrongly.
   A seeded test holds the tree's against the rules, under each version's, and fails if any one condition is left out. It gains about a tenth.
2. **Tight prefetching** was not planned, and is the largest gain alone. Each prefetch was a call after a division and a table lookup, which I suppose left
   few misses under way at once. Now the addresses come first, and one loop of assembly asks for them all.
3. **Handing over.** A worker that queued for the lock got it while asleep, and the next entry waited for it to wake. Now it leaves its read with the lock, and the
   writer runs it on leaving. That delays the entry's answers by the read, which copies keys and peers of changed routes.
4. **Tickets.** Taking the dirty set copies four bytes for a changed size and touches no record. The worker reads the sizes afterwards, beside applying. It costs 8 bytes a
   region, or 160 MB in `tenfold`, and a record now spans three cache lines in a quarter of cases.

## Why sizes stay exact, on arm64 too

The worker must see each taken slot as it was when taken. A record's ticket is its place in the dirty set, so a change can tell at once whether the worker may yet read it.
If so it takes the cut's mutex and reads the size for the worker, unless that has been done, and only then writes. The worker reads under the same mutex, 64 slots at a time, and
skips what has been read. Either its hold comes first, and its read happens before the write, or second, and it leaves the record alone. That is Go's memory model
and no processor's, and there is no racing read, so the race detector checks it. Only amd64 ran; the arm64 prefetch was only vetted.

The price is that applying can wait for the worker: if a region changes again before the next cut, while the worker has lost its core within those 64 copies.
Three planted bugs (`reload-*`, `resize-*`) are caught on every run, by tests that change the tree between the hold and the read.

| Not built | Why |
|---|---|
| A sequence lock | Atomic writes in every heartbeat, and reads that the race detector cannot check |
| A stamp of 6 bits, which fits in 80 bytes | One heartbeat in 64 would wrongly seem dirty already, and need a second set |
| Bitmaps beside the records | Two more cache lines for a heartbeat, which move between cores |
| The newest size kept in the set | That is replaying payloads |

## What failed

- **Decoding a word at a time** (`experiments/applying/decode-by-words.patch`) took 25 to 28 ns whatever the numbers. The loop takes 17 if their lengths
  repeat, and 37 if they are random. Real traffic lies between, so it does not pay for its lines.
- **Handing over snapshots' steps too** (`experiments/applying/snapshot-errands.patch`) removes the lock's turn-taking, but moves the steps to the applying goroutine.
  It was no quicker: two more rounds with a snapshot gave 2.3 and 2.7 against 3.2 and 2.6.
- **Wrong guess: that roles had made applying 5% dearer.** 30a1359 took 224, 143, 196, 163, 211 and 191 ns alone, and the start of this work 202, 191, 165, 123, 204 and 194.
  No difference shows, though noise this large could hide 5%.
- A smaller struct for plain heartbeats was not built. I estimate 10 ns, for a second order of reports in every function.

## A second reading

A model that wrote none of this looked for a wrong verdict, an inexact size, a lost mark, freed memory and a deadlock, and found none. Only `resize`, `overwrite` and the
decoder of a new tree write a size. The race detector sees just a pool's first 6 MiB, so it checks the cut on small maps only.

- `TestSizesAreExactThroughEvictionsResetsAndRestores` adds entries that resize more than a cut holds, with the audit running. Without `keepSize` in `resize` it failed 2 runs of 5.
- Eight simulator runs, five of them under the race detector, mixed splits, merges, wide reports and wiped replicas, with takeovers in seven and resets in one. None had a wrong size, an audit's finding or a race.
  All were void as timings, and three under the detector overran their grace. In one of those, on three crowded cores, watches were still behind at the end. That seed on six cores held every limit.
- `TestReplicasAgreeHoweverFarTheyHaveSwept` now runs the newest rules, and resets regions that returned while unswept. Comparing snapshots missed a reset that skips its sweep,
  since they hold the queues of tombstones and not the versions looked up. It now compares those too, and catches that. The rules as they are agreed on 125 more seeds.

## What is left, in order

1. **Snapshots** cost a quarter to a half of the rate. In one profile their steps held the lock for 1.8 s of 7.7, while applying ran for 4.1. Without a frozen tree of keys, a step
   could copy records under the lock and encode them outside it. Checking takes as long again as the steps, which matters for the snapshot's speed of 25 to 55 MB/s.
2. **Keys copied on write** were not begun, so lookups, scans and watches still take turns, and a long split still holds the lock. It is a new `keytree`: leaves know their parents and
   neighbours, records name their leaves, and the arena reuses a block at once. Readers without a lock also need records, the ID table and peers' lists to be safe. Fuzzy snapshots
   come after it, and would free `mark`, which brings a record back to 80 bytes.
3. **The worker** spends a third of its time on stores' totals, which are 96 bytes a store with the audit's recount. Flat out, size p99 is 5 to 30 ms.
4. Records laid out by store, and anything at 20 million regions, were not measured.

## On a quiet machine

`BenchmarkContended` with entries of 1,280 reports and 8 million regions, on 8 cores of a 32-core virtual machine that did nothing else. The builds ran in turn, three times. Rates are millions of reports a second.

| Each with those above | Without a snapshot | With one |
|---|---|---|
| Before (30679773) | 2.54, 2.56, 2.83 | 1.96, 2.42, 2.61 |
| The short path | 3.22, 3.51, 2.95 | 3.07, 2.41, 3.16 |
| Prefetching in one loop | 3.68, 3.21, 4.08 | 3.21, 2.87, 3.45 |
| The dirty set handed over as an entry ends | 4.05, 2.86, 2.77 | 3.43, 2.31, 2.14 |
| Sizes reloaded without the lock | 4.51, 3.60, 4.26 | 3.25, 2.76, 3.26 |

Together they give 1.4 to 1.8 times without a snapshot, and 1.1 to 1.7 with one. The handover by itself was worse in two runs of three: it puts the copying of sizes on the applying goroutine, which the last step takes off again.
Beside a snapshot the last two steps together gain nothing over the first two, so the snapshot is the bottleneck now.

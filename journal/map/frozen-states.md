# Frozen states: nothing takes a turn with applying

## The problem

After [applying.md](applying.md), lookups, scans, watches and snapshots still took turns with applying, on two custom locks. At 20 million regions it applied 4.1 million
reports a second, and 2.0 beside a snapshot. The aim was 6 million beside one. **That is missed: most runs give 4 to 5.** So is the aim of 1 µs for a new region.

    go test ./internal/replica/state -run '^$' -bench 'Contended/entry=1280/snapshots/offered=100M' -benchtime 15000x -regions 20000000 -sorted
    go test ./internal/replica/state -run '^$' -bench 'FirstLoad|Alone|SplitAndEvict'

Heartbeats come in random order throughout. *Busy* is 7 cores of a 32-core virtual machine whose other cores were overloaded. *Quiet* is 8 cores of another, on
which the builds ran side by side. Most cases have fewer than three runs, and all of those runs are shown.

## The design

The prototype copied the path to the root, gave a changed range a new slot, and let a snapshot's sizes be fuzzy. The product does none of these.

| Choice | Why |
|---|---|
| Nodes keep their numbers, and only their pages are copied | A record names its leaf, which is how a lookup by ID finds its keys. A copied path would have to rewrite 32 records for each leaf |
| Records, nodes and buckets of IDs share one mechanism, `slab.Versioned` | One argument covers all three. Slots and nodes are reused at once, since their former states are in the history, so the rules did not change |
| Every change keeps the former state, a heartbeat's too | Readers see exactly one position, and snapshots keep their bytes and their format. The history also gives the dirty set, so tickets and marks are gone |
| A snapshot follows later states, and sets aside what it has yet to write | Pinning its first state would keep every heartbeat for as long as it takes. Applying does nothing for it |
| The index has its own sizes, but no keys or peers | Queries touch no record. The map takes 157 bytes a region, and took 208 |
| IDs lie in buckets of seven, under linear hashing | A bucket and its stamp are one cache line, and there is no directory to freeze |

Fuzzy sizes would spare a heartbeat its copy. A build without the copy took 44 to 51 ns in the tree, against 58 to 73, at 2 million regions. That overstates the gain, since
it had no dirty set at all. In a profile at 12 million regions the copy is 12 ns of 217.

The history is not coalesced, though what the worker reloads is. So it has a bound of 256 MiB, past which applying waits for whoever holds the oldest state.

## Why it is right, on arm64 too

The writer stores (1) the former state in the history, (2) the stamp, and (3) the item. A reader loads (a) the item, (b) the stamp, and perhaps (c) the history.

- Everything from before the reader's position reaches it through the atomic pointer that publishes the state, under Go's memory model.
- If (a) saw any part of a later (3), then (b) must see (2) or a later stamp, so that the copy is thrown away. That needs (2) before (3), which is `DMB ISHST`, and (a) before (b), which is `DMB ISHLD`.
- If (b) saw (2), then (c) must see (1). The stamp is stored by `STLR` and loaded by `LDAR`.
- amd64 keeps all four orders by itself. The stamp goes through assembly there too, so the compiler cannot move a load or store across it.
- Stamps have 64 bits and do not wrap. A page is never written while a published state has it.
- A reader pins a state and then checks that it is still the latest. The writer publishes and then reads the pins. All four are sequentially consistent, so one sees the other.

The race detector is told to ignore the copy, so `TestNoReadIsTornOrLateWhileItemsChange` and five planted bugs stand in for it. Only amd64 ran; arm64 was only compiled.

A model that wrote none of this compared it with the earlier tree on random histories, and found no difference. It found one new bug: the log of changes, now in blocks, could drop
a block that ended in a sweep's IDs without telling watchers. It also found that the departed IDs adopted in an upgrade depended on how far a replica had swept. Both have tests.

## Each step

Millions of reports a second, at 20 million regions.

| | Busy | With a snapshot | Quiet | With a snapshot |
|---|---|---|---|---|
| Before | 4.1 | 2.0 | 4.0 | 2.7 |
| Frozen states | 4.6 | 4.6 | | |
| Nodes laid out by level, and sums that climb together | 4.8, 4.8, 4.6 | 4.5, 4.3, 3.9 | 4.1, 4.6 | 4.1, 4.0 |
| Three entries read ahead | 5.1, 4.2, 4.9 | 5.0, 4.2, 4.4 | 5.2, 4.9 | 6.0, 6.2 |

The first two busy rows loaded the map in a shuffled order, and the rest in key order. The third row shows no gain in the rate. It took the worker from about 200 ns a report
to 175, and size p99 flat out from 69 to 94 ms to between 15 and 40. With reading ahead the worker is a bottleneck again, and that p99 is 25 to 53 ms.

| | Before | After |
|---|---|---|
| A lookup's p99 beside applying, quiet | 116 µs | 4 to 6 |
| A snapshot's speed beside applying, quiet | 27 MB/s | 72 to 132 |
| 100 million regions, busy, not read ahead | | 4.24 million a second, and 3.98 with a snapshot |
| A new region at 4 million, quiet: applying; the index | 2.4 µs; 1.3 | 1.8, read ahead; 0.25 |
| Worst p99 in `bench/crowd/split.json`, on 32 quiet cores | 50 to 66 ms, at 30a1359 | 19.1, in one run |
| Peak memory in `tenfold` | 4.7 to 5.4 GiB, at 30a1359 | 3.9 on followers, and 4.3 on the leader |

- **A long split is carved.** Pieces that each take the front of one gap meet the same rules, but need no search, and their keys enter a leaf 28 at a time. Its gain by itself was not
  measured on a quiet machine. The largest parts left are looking up tombstones, decoding and checking.
- **A change of leader** reads no ledger's map and rewrites no list. But it comes as a full report, whose keys must be compared: 670 ns against a heartbeat's 144, on two busy cores.
- **Watchers share rounds**, so a changed route is encoded once. That was tested, and not timed.
- **Other shapes.** Alone at 6 million regions, a report took 128 to 169 ns. With keys of 100 bytes it took 135 to 161, and with splits crowded into one stretch (`-hot 1000`), 154 to 166.

`tenfold` ran once on one machine, and was void: its stores were 224 ms late, and its median heartbeat waited 138 ms. It took 92 s to set up. In a second run, void too, a restarted follower was not back after 34 s.

## The roofline

On the busy machine a scattered record costs 300 ns alone, and under 40 in groups of 80. A heartbeat has two such steps, about 30 ns each in the profile, so memory allows about 16 million a second.
The rest of its 217 ns is decoding 29, checks against the tables 19, comparing and writing 46, and the splits and merges among the reports 42.
A new region has about ten scattered steps, or 0.3 µs. Its cost is spread thinly: inserting the key is a quarter of it.

## What failed

- **Reading one entry ahead** gave 3.7 and 3.4 million a second, against 5.0 and 4.1 without. Applying took as much processor time with a third less to do. I suppose that it often waited, and woke on a core with cold caches.
- **Wrong guess: that prefetches were being dropped.** Loading each item after its prefetch made an entry take 218 µs in place of 195, alternating within one process.
- Records of 64 bytes were not built. In a probe they saved 4 to 6 ns. Records by store were not built either, since they help only a stable order.

## A second reading

A model that wrote none of this ran the map beside that of d6a3e4a6, for 1,121 seeds and 23 million reports. They had keys of 16 KiB, 16 peers, wrong hints, wide reports, resets,
restores and stalled snapshots, beside racing readers. Verdicts, reads, sizes and the snapshots' bytes all agreed. Reading found two faults that those maps, of under 30,000 regions, could not show:

- The log of changes drops a block at a time, and took its position from the last change. That has none during a sweep, so an eviction longer than the log took a watcher past the block's earlier changes.
- The departed IDs that replicas adopt as an upgrade ends lacked those that each had yet to sweep.

Of eleven faults that it planted, the tests missed six. Freeing a tree under its readers, and splitting a segment of IDs without `Edit`, now have tests. These still have none:
`At` for `Edit` in `joinGaps`, `Unconfirm` and `Pieces`, and `carve` beside a gap of the same floor.

## What is left

[restarting.md](../consensus/restarting.md) takes up the first two.

1. A restart restores for about 0.4 µs a region, and then replays up to one and a half times the snapshot's size in log. By estimate that is 13 to 28 s in `tenfold`. To serve in 15 it needs more frequent snapshots, or a restore on several cores.
2. A decoded report is nearly three cache lines, which cross between cores when it is read ahead. A small form for plain heartbeats would cut that.
3. The first load needs leaves to be searched and rewritten on several cores.

# A replica's return under ten times the load

## The problem

In `bench/tenfold/restart.json` a follower of 20 million regions is killed under 2 million heartbeats a second, and should serve again in 15 s. It did not in 90. **It now takes 25 s, which is still a miss.**
One with an empty disk takes 39 s, against an aim of 60.

One run with each replica's figures by the second, on 32 busy cores, showed five causes.

| Seen | Cause |
|---|---|
| Restoring took 6 s | One goroutine did it, at 300 ns a region |
| For 28 s it replayed 0.2 million reports a second | Its snapshot was 60 s old, so the end of the first load was still in its log |
| Then 2.4 million a second, with its applying goroutine idle a third of the time | The log gave the Raft library 96 KiB at a time, and the library waits for a short batch to be applied before it asks again. So nothing was ever read ahead |
| After 58 s it said that it served, a minute behind | It did so on reaching the entry of its own start. Every read then timed out |
| It never gained on the log after that | Serving let it write snapshots, one after another, and the size index followed every replayed heartbeat |

If restoring takes R, the snapshot is B seconds old, and the log grows at a share ρ of the speed of replay, it catches up after (R + ρB) / (1 − ρ). All three had to fall.

## Each change

The folder of that run was kept: a snapshot of 965 MB, and 57 million reports after it. *Alone* starts one replica on it, on 8 cores. *Paired* applies the same log in one process and switches between
two variants every MiB or two, which cancels the machine's swings of a half. Both ran on a virtual machine whose other cores were overloaded.

| Change | Gain by itself |
|---|---|
| Batches of 4 MiB, and no index until the end | Alone: 3.5 to 4.0 million a second, and 560 to 386 ns of processor time a report. One run each |
| A frame of plain heartbeats is decoded to 56 bytes each, not 168, and their records are fetched across frames | Alone: none that showed, 3.8 million. In the profile, decoding halved |
| `PREFETCHT0` for `T1` | Paired: 240 to 211 ns. Loads after the weaker hint still missed. arm64 keeps its hint, since none ran |
| Records are fetched 32 at a time, not 128 | Paired: 146 to 138 |
| An entry's splits, merges and moves are fetched for together; and splits use the places found when the entry was read | Paired: 176 to 164; 182 to 176 |
| Six entries are decoded ahead, not three | Alone: 4.6, 4.6 and 4.4 million to 5.3, 4.5 and 5.1 |
| A restore lays records out by store | In profiles of the heartbeats alone: 72 to 44 ns. It needs heartbeats in key order, and the whole did not show it: 163 and 165 ns, in one run each |
| A restore decodes and builds side by side, and files IDs on four cores | Alone: 6.6 s to between 3.8 and 4.7 |
| A snapshot is encoded while it is synced, and is due after 0.5 to 0.75 of its size in log, not 1 to 1.5 | It halves B, and doubles the writing. Not measured apart |
| The index's build links its nodes last | 1.8 and 1.8 s to 1.2 and 1.0, alternately. It came after the runs below |
| A replica serves, and writes snapshots, only once it has no backlog | Reads no longer go to a replica that cannot answer them |

## In a cluster

Each row is one run, and each was void, because the simulator was late. None had a wrong answer. Waits are in ms: the median, and the worst window's p99. *Full* had a virtual machine of 32 cores to
itself, though not the same one before and after. *Half* is half of the regions, stores and rates, on 16 cores of a busy one.

| Work | Heartbeats | Stores' p99 lateness | Replicas' cores; the largest's GiB | First load, s | Restarted; wiped, s |
|---|---|---|---|---|---|
| Full, before, 60 s | 16; 606 | 137 | 10.4; 4.0 | 63 | |
| Full, 30 s | 14; 117 | 41 | 10.4; 4.1 | 65 | |
| Full, 105 s, with a kill at 30 s and a wipe at 65 | 7.2; 110 | 19 | 9.8; 4.0 | 59 | 25.5; 38.9 |
| Half, 75 s, with both | 6.2; 108 | 11 | 5.8; 12, by the bug below | 27 | 6.6; 13.0 |
| Half of `narrow-splits`, 25 s | 2.8; 13 | 3.2 | 5.6; 1.9 | 22 | |
| Half of `random-order` | 5.5; 56 | 14 | 5.7; 1.9 | 28 | |
| Half of `long-keys` | 5.8; 34 | 9.3 | 5.7; 2.7 | 35 | |

The third row also had `experiments/simcost/staggered-collections.patch`. Of its 25.5 s, restoring and replaying took 20.5, and starting and the index the rest.

**The more frequent snapshots cost what the cheaper applying saves.** One takes 400 ns a region, or 10 to 15 s under load, so two replicas of three are usually writing one. By the formula the old
interval would add some 8 s to a restart, and by the profile it would save about a core in all. It was not run. Checking is 31% of a snapshot, and could go to another core.

**The slow seconds that are left** were not all traced. The full load leaves 6 of 32 cores idle, and store hosts take 11. Most of the slowest seconds are ones in which a host was itself late. At half the load a host
collected garbage every 10 s, for 30 to 90 ms, and a trace showed its lock held for 60 ms of that. A follower collected every 3 s, with two pauses of up to 6 ms. Seconds without any snapshot still had 30 to 47 ms.

`BenchmarkContended`, flat out at 20 million regions beside a snapshot, ran three times before and then three times after, on 8 cores. Its heartbeats are in random order.

| | Before | After |
|---|---|---|
| Millions of reports a second | 5.4, 4.2, 4.9 | 7.9, 7.2, 7.7 |
| Size p99, ms | 17, 24, 16 | 68, 58, 50 |
| The snapshot, MB/s | 136, 131, 140 | 61, 50, 61 |

So applying now outruns the index's worker, and a snapshot at that rate spends most of its time setting states aside. That reading was not checked at equal rates.

## The simulator's hosts

In a test of random reads, a cache miss took 174 ns on small pages and 90 on huge ones, and Go's heap gets huge ones only if it asks. The simulator's processes now ask, and a ledger sums its listed lives
in the order of their reports. Together they took a host from 0.98 to 0.77 cores in one pair of runs at a quarter of the load, which were not side by side. At the full load hosts went only from 11.9 cores to 11.3.

## The roofline

A loop that only fetches and changes random records of the same table takes 18 to 21 ns for each, with their history. In a replay the same steps take 70. My reading is that a
virtual machine's page tables stay in the cache for the loop and not for the replay; there were no hardware counters to show it. Splits, merges and moves are 0.7% of the
reports and nearly half of the time, at about 16 µs each, spread over some thirty dependent misses.

## What failed

- `PREFETCHNTA` or a second prefetch. Loads in place of prefetches were worse than `T0`: 229 ns against 211.
- Touching the tombstones' maps ahead, fetching the IDs between two runs together, and remembering the last stretch of IDs that no run holds: 163, 160 and 161 ns without each, and 164 with all.
- Decoding a span's numbers in one loop. It was not paired, and took 1.3 s of a snapshot's profile against 0.8.
- Reading the next batch of the log on another goroutine. Alone it gave 4.6, 4.6 and 4.4 million against 4.9, 4.0 and 4.5. **It also had a bug that only a whole cluster showed.** A replica that is receiving while it
  replays gets batches of one entry, and each queued a read of 4 MiB: one that was being replaced took 12 GiB.
- Huge pages for a replica's Go heap, with hosts that collect less often and out of step (the patch above). `rated` had a p99 of 11.5 and 10.7 ms against 11.3 and 10.4, and a host took 0.55 GiB against 0.32.
- Entering both keys of a new region into their leaf at once. A first load took 2.2, 2.2 and 1.9 µs a region against 2.6, 2.5 and 1.9, but the index's time, which it does not touch, moved as much.
- **Wrong guess:** that fetching for splits was useless. It gained nothing while entries were decoded on the applying core, which left their keys in its cache.

Applying an entry's heartbeats on several cores was not built. They commute with each other, but not with a split that reads or evicts their region, and which those are is known only
once it has been judged. Even with that solved it would spare a third of the time.

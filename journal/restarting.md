# A replica's return under ten times the load

## The problem

In `bench/tenfold/restart.json` a follower of 20 million regions is killed under 2 million heartbeats a second, and should serve again in 15 s. It did not in 90.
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
| A replica serves, and writes snapshots, only once it has no backlog | Reads no longer go to a replica that cannot answer them |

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
- **Wrong guess:** that fetching for splits was useless. It gained nothing while entries were decoded on the applying core, which left their keys in its cache.

Applying an entry's heartbeats on several cores was not built. They commute with each other, but not with a split that reads or evicts their region, and which those are is known only
once it has been judged. Even with that solved it would spare a third of the time.

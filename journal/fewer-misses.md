# What a heartbeat costs the state machine

This continues [applying-at-tenfold.md](applying-at-tenfold.md). Every replica applies every report, so whatever the state machine spends counts three times.

## Where the time goes

One run of `tenfold` for 45 s at 8ee43060, on 32 virtual cores of an AMD EPYC of family 25, with 3.6 core-seconds stolen. The replicas took 10.5 cores, and applying was 41% busy.
These are a follower's figures, from `bench/stages/cores`. The leader's were within a tenth of them.

| Step | Hundredths of a core | ns a report | Of that |
|---|---|---|---|
| The size index | 53 | 265 | Waiting for prefetches 66, climbing the sums 55, the stores' totals 41 |
| Applying | 39 | 195 | Heartbeats 102, splits, merges and moves 55, finding the stores 20 |
| Reading entries | 28 | 140 | Decoding 58, finding IDs 65 |
| Snapshots, a quarter of the time | 50 | 250 | Encoding and checking 155, the file 50, first touches of memory 45 |

**The limit is scattered memory.** A heartbeat has six scattered steps: its ID's bucket, its record twice, its size in the index, and two nodes of the sums. In a loop that does nothing else each takes
10 to 19 ns, so about 80 in all. In a replica each takes 20 to 35, and one that nothing overlaps takes 320. I suppose that the host's page tables have left the cache; there were no hardware counters.
The design's roofline gave a replica's applying and index 0.7 cores, and they took 1.2.

## Each change by itself

[turns.patch](../experiments/tenfold/turns.patch) applies `tenfold`'s mix of commands to 6 million regions at 1.8 million reports a second, beside size queries. Variants took turns of 23 ms in one process,
on busy cores of an AMD EPYC of family 26. Figures are the median entry's ns a report.

| Change | Step | Without | With |
|---|---|---|---|
| Stores are found by an array, and an entry's are fetched together | Applying | 118 | 103 |
| So are their numbers and books in the tree | Applying | 108 | 103 |
| IDs' buckets are read where they lie, and not copied | Reading | 76 | 71 |
| The room for decoded beats is taken from the applying core first | Reading | 109; on quieter cores 71 | 99; 71 |
| The stores' totals are added in a loop of their own | Index | 129, 107 | 112, 90 |
| All of them | The three | 305 | 264 |

A snapshot's region, in ns: encoding the usual region without loops took 124 to 83, and decoding its numbers in one loop 98 to 81. Its bytes are the same.
Two more changes were not timed apart. Keys take their shared prefix from their leaf. And a snapshot leaves its memory to the next, for a minute or two. That is about a tenth of a busy replica's, and is not in its status. First touches fell from 9 hundredths of a core to 3, in runs on different hosts.

An entry also has a fixed cost of about 120 µs, in three wake-ups and the cold caches after them. Entries of 13, 26, 52 and 104 KB cost the process 654, 587, 503 and 445 ns a report.
So the leader now gathers for longer, and an index that nobody asks is woken a quarter as often.

## What failed

| Tried | Result |
|---|---|
| Decoding a beat a word at a time, again | 24 ns against 18 to 24 |
| Loads in place of prefetches | Applying 117 against 103, and the index 161 against 119 |
| Prefetching the entry, the decoded beats, the commands, the stores' totals, the third level of the sums, or a new chunk of history | Nothing over 2%, here or in turns at full size |
| [Laying records out by store in a first load](../experiments/tenfold/lay-out-first-load.patch) | Applying 125 against 132, and the index 105 against 113, in one pair of runs. The load took 12% longer |
| Guessing a beat's slot from the one before it | Not built. It needs that layout, which splits and moves undo at 2% a minute |
| Beats on several goroutines | Not tried again. It saves no processor time, and the stage is under half full |

**Wrong guesses.** That a better layout would halve the cost: in the bare loop, neighbouring records take 12 ns against 19. And that the syncs of 55 to 103 ms, which made the first run's three worst seconds, came
from snapshots filling the disk. It writes 1.7 GB a second. In a second run up to 395 MB a second were written, with three snapshots at once, and the one sync of 70 ms came with two. Their cause is still not known.


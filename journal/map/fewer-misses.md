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

[turns.patch](../../experiments/tenfold/turns.patch) applies `tenfold`'s mix of commands to 6 million regions at 1.8 million reports a second, beside size queries. Variants took turns of 23 ms in one process,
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
| [Laying records out by store in a first load](../../experiments/tenfold/lay-out-first-load.patch) | Applying 125 against 132, and the index 105 against 113, in one pair of runs. The load took 12% longer |
| Guessing a beat's slot from the one before it | Not built. It needs that layout, which splits and moves undo at 2% a minute |
| Beats on several goroutines | Not tried again. It saves no processor time, and the stage is under half full |

**Wrong guesses.** That a better layout would halve the cost: in the bare loop, neighbouring records take 12 ns against 19. And that the syncs of 55 to 103 ms, which made the first run's three worst seconds, came
from snapshots filling the disk. It writes 1.7 GB a second. In a second run up to 395 MB a second were written, with three snapshots at once, and the one sync of 70 ms came with two. Their cause is still not known.

## At full size

All runs are on 32 virtual cores, and none is one of three alternating runs. The later builds also have the leader's changes of the same day, so they do not show these changes by themselves.

| Work | Servers | Stolen | Windows' p99, ms | Replicas' cores | Applying busy | The follower's return, s |
|---|---|---|---|---|---|---|
| `tenfold`, 45 s | 8ee43060 | 3.6 | 160 62 13 13 17 | 10.5 | 41% | |
| `tenfold`, whole, on a host that took 192 s to set it up | With these changes | 287 | 53 to 1,384 | 10.3 | 59% | |
| `restart.json`, 62 s, seed 7631 | With these changes | 20 | 9 24 21 140 14 15 11 | 10.0 | 39% | 26.6 |
| The same | v0.7.0 | 10 | 30 28 38 96 32 13 18 | 10.4 | | 24.3 |
| The same, seed 7632 | With these changes | 2.3 | 8 8 9 1,991 1,458 10 10 | 8.9 | 35% | 28.6 |

The follower is killed in the fourth window. [KC17](../bugs/KC17.md) has the waits of seconds that followed in the last run.

**The restart was 2 to 4 s longer than v0.7.0's.** Three runs cannot tell that from chance, since the last snapshot's age is random. But snapshots have been [a third rarer](rarer-snapshots.md) since then, which would explain it.
[earlier-snapshots.patch](../../experiments/tenfold/earlier-snapshots.patch) undoes that, and was not run. The aim of 15 s is missed either way. A snapshot took 9.2 to 10.2 s at most, against 11.2.

## Giving way

It was switched on and off every 4 s, in the three runs with these changes. These are the heartbeats' p99 in the median second, of those in which a snapshot was being written.

| Stolen | Giving way | Not | Seconds of each |
|---|---|---|---|
| 2.3 | 10 | 10 | 8, 8 |
| 20 | 11 | 13.5 | 13, 14 |
| 287 | 67 | 60 | 43, 42 |

Without a snapshot, the quiet run had 8 both ways. So a snapshot adds about 2 ms, and **giving way showed neither gain nor harm.** It has been deleted.

## What stands in the way

- **The replicas take 8.9 to 10 cores, against an aim of 7.** The state machine is about half of that, and these changes save an eighth of its three steps. The rest is the six scattered steps, which the size index's design and an ID's hash both need.
- **Four million a second** would keep applying 60 to 70% busy, by these figures, and a snapshot would be under way for most of the time. It was not run again.
- **Compacting tombstones** was 8% of applying in the whole run, since each one unpacks and packs a block of runs.
- **A long split's last step** still takes [4 to 6 ms](long-splits.md).

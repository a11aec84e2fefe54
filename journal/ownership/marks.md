# What marks cost a write

**The problem.** A store that started on an old copy of its own folder lost its later writes, and nothing noticed (TX7). The replicas now keep each folder's *mark*,
and a store shows a save to nobody until they have a mark that covers it. A write so takes a timestamp, a sync, and a second round trip. The design had not timed that.

## Who counts

| Option | Verdict |
|---|---|
| The node numbers each save, and then calls the engine | Wrong. Saves run concurrently, so number 8 can reach the disk before 7. A copy made then has the mark 8 and lacks a write that is later confirmed |
| The node holds one lock around each save | Right, but every write waits for a sync of its own. Not built |
| The engine counts, in its own order of commits | Chosen. On Pebble the count is set and the batch is applied under a mutex, and the sync is awaited outside it, so batches still share syncs |

The count never starts again, since the registration's number is compared first. So the engine knows nothing of marks, only a counter. A start that is refused must save
nothing, or an old folder would catch up by being restarted. The save of a timestamp's bound is counted but not given to the replicas, so an idle store sends no marks every few seconds.

A write waits for its mark past its deadline. The old node held one read lock over the whole store for each write, which would now have blocked every caller for the length of an outage.
Writes hold only their keys' locks, which others can give up waiting for, and a move waits for just the writes that are open when it begins.

## The numbers

`go test ./test -run '^$' -bench NodeWrite -benchtime 5s`, with the same file copied into 30a1359. It writes 100 bytes over HTTP to `examples/node`, beside three replicas.
All five processes shared three cores and one virtual disk of an AMD EPYC machine. The two commits ran alternately, and these are all the runs.
Other work kept the machine's load average at 43 to 52 for the first three pairs, and at 170 to 260 for the rest, so read them as ratios.

| Pair | One writer, p50 in ms | p99 | 64 writers, writes/s | p50 | p99 |
|---|---|---|---|---|---|
| 1 | 1.77 → 3.37 | 2.9 → 8.7 | 9,858 → 4,840 | 5.7 → 11.8 | 17.1 → 33.1 |
| 2 | 2.47 → 3.35 | 5.6 → 8.5 | 8,556 → 5,945 | 6.6 → 9.4 | 18.2 → 25.7 |
| 3 | 2.13 → 3.18 | 6.7 → 8.0 | 8,033 → 7,175 | 6.9 → 7.9 | 20.8 → 21.2 |
| 4 | 2.31 → 3.95 | 6.8 → 7.3 | 7,591 → 5,461 | 7.4 → 10.3 | 21.2 → 27.7 |
| 5 | 2.37 → 3.76 | 5.4 → 8.3 | 5,838 → 4,868 | 9.5 → 11.4 | 28.8 → 33.0 |
| 6 | 2.46 → 3.66 | 73.2 → 8.9 | 7,384 → 5,342 | 7.5 → 10.3 | 21.5 → 30.3 |
| Median | 2.34 → 3.51 | 6.1 → 8.4 | 7,812 → 5,402 | 7.1 → 10.3 | 21.0 → 29.0 |

A lone write takes half as long again, and 64 writers get 31% less done. The mark must reach the replicas' disks, so it costs a sync as well as a round trip.
The comparison is of two commits, so it includes whatever else changed between them.

Two cheaper ways were turned down by the model, and not timed. Sending the mark before the save locks out a store that crashes between the two. Confirming without waiting
keeps one owner for each key, but a very recent copy of the folder then silently lacks the last writes.

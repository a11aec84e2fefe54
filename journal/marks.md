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

RESULTS

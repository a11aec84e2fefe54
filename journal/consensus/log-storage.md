# Where the log lives

Unless stated, figures are from a shared 32-core machine (ext4 with discard, a virtual disk) whose load
average was 8 to 60 and whose disk others were using. Medians and CPU repeat; tails mostly do not.

## Segments, Pebble or etcd's WAL

### In a replica

`pebble.patch` and `etcd.patch`, in `experiments/logstores`, put each library under the real Raft core.
Both write, sync, read back and truncate; neither can restart. With etcd's WAL the entries since the last
snapshot stay in memory, as they do in etcd.

    experiments/compare.sh "map --duration 40" product logstores/pebble logstores/etcd

Three alternating runs of each at 77b0bec, on machine B of [runs.md](../measuring/runs.md). A star marks a void run
(the simulator was 2 to 17 ms late). Times are in milliseconds, and p99 is the worst window's.

| Work | Store | Heartbeat p50 | p99 | Slowest sync | Busiest replica's cores | Peak MiB |
|---|---|---|---|---|---|---|
| `map`, 40 s | Segments | 1.74, 3.12, 2.02 | 6.7\*, 12.0\*, 7.0 | 12, 12, 9 | 2.70, 2.46, 2.90 | 627, 624, 625 |
| | Pebble | 1.55, 1.73, 1.71 | 5.2, 5.5\*, 5.9 | 7, 7, 9 | 2.64, 2.83, 2.73 | 664, 649, 663 |
| | etcd | 2.10, 2.06, 2.19 | 5.8, 6.2, 6.8 | 12, 8, 11 | 2.59, 2.68, 2.82 | 831, 844, 867 |
| `rated`, 10 s | Segments | 9.6, 8.3, 7.5 | 24.7\*, 19.7\*, 18.2\* | 16, 16, 11 | 3.49, 3.57, 3.57 | 624, 620, 612 |
| | Pebble | 9.4, 8.2, 8.5 | 23.3\*, 18.3\*, 18.6\* | 15, 19, 16 | 3.52, 3.59, 3.50 | 665, 663, 658 |
| | etcd | 25.5, 8.8, 7.8 | 54.8\*, 24.6\*, 17.4\* | 24, 22, 14 | 2.46, 3.50, 3.54 | 845, 860, 843 |
| `map` at a million a second, 20 s | Segments | 4.4, 2.5, 3.3 | 18.6\*, 8.4\*, 11.6\* | 16, 11, 12 | 3.22, 3.26, 3.24 | 667, 649, 658 |
| | Pebble | 3.8, 16.8, 3.1 | 18.3\*, 104\*, 12.0\* | 12, 44, 11 | 3.44, 2.85, 3.34 | 707, 775, 681 |
| | etcd | 5.0, 12.1, 4.5 | 26.4\*, 54.8\*, 35.1\* | 51, 52, 52 | 3.32, 2.88, 3.23 | 901, 951, 895 |

The last work is `map` with `heartbeats.interval_s` set to 2. The host was at its busiest in that work's
second round, and in etcd's first run of `rated`: lookups, which touch no disk, slowed too.

- **Pebble does not lose on speed.** On `map` its p50 and p99 were below the segments' in all three rounds,
  which I had not expected, and elsewhere it is level but for one disturbed run. It takes about 40 MiB more.
  The gap on `map` is no larger than the host's noise: three 10-second runs of segments in the same hour had
  a p99 of 5.1 to 5.7 ([wire.md](../requests/wire.md)).
- **etcd's WAL loses.** It takes over 200 MiB more, and at five times the rate every run had a sync of 50 ms
  and a p99 past 20 ms.

### Alone

`experiments/logstores` gives three logs on one disk an entry a millisecond each, syncs whatever
has fallen due, and truncates every 160 MB. Waits run from when an entry fell due. Every run:

| Load a log | Store | p50 ms | p99 ms | Cores |
|---|---|---|---|---|
| 4 MB/s, 60 s | Segments | 0.21, 0.37 | 0.65, 4.5 | 0.34, 0.39 |
| | Pebble 2.1.7 | 0.38, 0.52 | 1.8, 11.5 | 0.55, 0.63 |
| | etcd 3.7.4's WAL | 0.53, 0.57 | 6.0, 4.7 | 0.47, 0.52 |
| 4 MB/s, 20 s | Segments | 0.35, 0.40 | 18.8, 3.1 | 0.39, 0.42 |
| | Pebble | 0.39, 0.36 | 5.2, 3.4 | 0.57, 0.58 |
| | etcd | 0.52, 0.50 | 5.3, 3.9 | 0.49, 0.54 |
| 4 MB/s, 4 s | Segments | 0.22 | 0.67 | 0.40 |
| | Pebble | 0.34 | 0.52 | 0.57 |
| | etcd | 0.32 | 0.51 | 0.40 |
| 40 MB/s, 12 s | Segments | 0.60, 0.41 | 23.9, 3.6 | 0.47, 0.54 |
| | Pebble | 0.86, 0.70 | 15.8, 20.4 | 0.87, 0.97 |
| | etcd | 0.80, 0.83 | 17.4, 27.1 | 0.59, 0.68 |

Segments usually have the lowest median, by 0.1 to 0.3 ms, and take a third less CPU than Pebble.
**These runs do not separate the tails**, and on speed alone neither library loses clearly. The 4 s
and 20 s runs end before any file is reused, so segments pay there for writing zeros.

### The choice

Against Pebble, speed decides nothing. Segments ship because of what recovery needs:

- Damage must be told from a torn last write, reported before anything is dropped, and leave a usable
  prefix. Each record here says whether it opens a write, so a sound opening record after a bad one
  proves damage.
- The log must run on a simulated disk with no goroutines of its own. etcd's WAL takes a path, and
  Pebble flushes and compacts in the background.
- A lagging follower is served by reading entries back by index, which keeps only 8 MiB of the log in
  memory. etcd's WAL is read only from a snapshot onwards, at opening.

## The format

- A file's place in the log is in its header, not its name, so reuse needs no rename and no directory
  sync. A random salt in each record's checksum disowns what the file held before.
- The commit index rides on each entry. In a record of its own, a torn write could keep the commit and
  lose the entries it covers, or the reverse.
- Opening writes the last write again. After a failed sync Linux may show data that never reached the
  disk, and a later sync succeeds without saving it.
- Spare files are zeroed 16 KiB at a time. With 512 KiB writes the kernel charged the process 131
  bytes for each byte logged, and now 7. The guess that those bytes reached the disk was wrong: the
  device counted about 305 MB either way.

## Snapshots beside the log

`BenchmarkCommit` has all three replicas write 130 MB snapshots without pause, at 160 MB/s each,
which is far more than they ever do. Without snapshots its p99 is 1.3 to 2.6 ms. Three alternating runs:

| The old snapshot is | Synced every | Commit p99 ms |
|---|---|---|
| Deleted at once | 512 KiB | 34, 41, 22 |
| Shrunk 8 MiB at a time | 512 KiB | 7.3, 4.5, 9.6 |
| Kept, and overwritten by the next (shipped) | 512 KiB | 2.6, 1.6, 2.8 |
| The same | 128 KiB | 4.4, 1.3, 1.2 |

The expected culprit was the writing; it was the freeing. Keeping the old file costs one snapshot of
disk, which the peak needed anyway. Smaller steps may help a little, but would quarter the speed of a
snapshot on a disk with slow syncs. `sync_file_range` in place of `fdatasync` did not help (7.6, 11
and 22 ms against 8.3, 7.9 and 8.7, before reuse).

A snapshot is due when the log since the last one reaches 1 to 1.5 times its size, at least 64 MiB.
The factor is drawn afresh each time, which keeps replicas that share a disk out of step.

## A slow recipient of a snapshot

Writing and sending a snapshot excluded each other, so that the log after it would still be there when it arrived. A transfer times
out only when it makes no progress, so one that crawled stopped the leader's truncation, and its backups, for as long as it liked.
It was found by reading. `TestASlowRecipientOfASnapshotDoesNotFillTheLeadersDisk` passed its limit of ten snapshots' worth in every seed.
A second test showed that each new term began another transfer beside the old one, which its recipient would refuse.

The exclusion bought little. A leader keeps the log back to its previous snapshot anyway, so a recipient has one to two
intervals between snapshots, and one that needs longer is receiving about as slowly as the log grows and could never catch up.

| Option | Result |
|---|---|
| A deadline for the transfer | Any figure is wrong for some size of map, and an idle cluster has no reason to give up |
| Only dropping the exclusion | Two backups in a row would cut the log from under a healthy transfer, since each writes a snapshot |
| Keep the log by size (shipped) | A leader keeps all that its followers need while its log is under twice the least interval, and past that goes back only to its previous snapshot |

A transfer is abandoned once the log that follows it is gone. It [outlasts its term](../bugs/CO12.md), and no other to the same replica begins meanwhile. The leader's log is thus at most 3.5 times
its snapshot (or 64 MiB), plus what arrives while one is written. Transfers hold on to old snapshots only as far back as that log.

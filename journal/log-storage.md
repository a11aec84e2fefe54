# Where the log lives

Every figure here is from a shared 32-core machine (ext4 with discard, a virtual disk) whose load
average was 8 to 60 and whose disk others were using. Medians and CPU repeat; tails mostly do not.

## Segments, Pebble or etcd's WAL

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

Segments ship because of what recovery needs:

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

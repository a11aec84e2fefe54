# Snapshots of the map without a pause

## The problem

A snapshot must be the map at one log position, written slowly so that it does not disturb the log's
syncs, while every region changes once in ten seconds. Encoding 2 million regions takes 263 ms, far
too long for one hold of the lock.

## Options

| Option | Verdict |
|---|---|
| Copy-on-write pages | Not built. Heartbeats land at random, so nearly every page would be copied in the first few milliseconds: twice the memory, at the worst moment |
| A fuzzy snapshot, repaired by replaying the log | Not built. Verdicts depend on the state, and replaying onto a mixture of states need not give the same ones |
| Write old states at once, out of order | Not built. It needs the least memory, but a restore becomes random inserts (2.2 µs a region against 0.3), and replicas' snapshots differ |
| Walk in key order, and set aside the old state of what changes ahead of the walk | Ships |

A state is set aside encoded, without its key, at most once, and is freed when the walk passes. So a
writer that stalls for good holds less than one snapshot. A span that is dropped ahead of the walk
goes into a small second tree, which the walk merges in. Equal maps give equal bytes, which made
"a restored replica stays identical" a one-line check.

States have since come to be set aside unencoded, which takes more memory and less of applying's
time, and the steps to be shorter: see [tenfold.md](../requests/tenfold.md).

## What went wrong

The first version kept each slot's state (unchanged, written, set aside) in an array made for the
snapshot and left to be faulted in lazily. That looked like constant time, until loading showed that
one fault of a huge page takes up to 5 ms on this machine; the first entry after a snapshot began
would have touched them all, 40 at 20 million regions. The mark now lives in the record, in room made
by cutting the time to 47 bits. Each snapshot counts from above the last one's marks, so starting
touches nothing. A heartbeat during a snapshot went from 224 to 173 ns, against 125 without one.

### A snapshot that could not be loaded

The independent check's seed 9101 had a leader send a learner a snapshot with "its key is out of order". The
bug was there from the start, and the leader could not have restarted from that file either.

If a span is dropped ahead of the walk and another is made at the same key, the walk meets both. It wrote the
dropped one first. A step that ended between the two resumed at their key, and wrote the dropped one again. The new
one now goes first, and is passed over as often as it is met. It needs a merge and a split at one key, at the
one span in 128 where a step ends. The random test of captures never made that, and a test now tries each place
around a step's end.

The repeat is an exact copy that the header does not count, so the reader passes over it, and the file from that run
loads. Had the repeat made the writer's count end a step early, the last span would be missing, and that file is still refused.

## Checking a snapshot before it counts

A snapshot replaces the log, and the file's checksums vouch only for what the tree gave. That leader wrote a file that it could not
have loaded, and a flipped bit in the tree would do the same.

| Option | Verdict |
|---|---|
| Check in the walk | Not built. It lengthens the holds that applying waits for, and misses faults of the encoder, such as the one above |
| Restore the file into a second tree | Not built. Twice the memory |
| Read the bytes back outside the lock, with the decoder of `Restore` | Ships |
| The same on a second goroutine, during the next steps | No faster: 287 to 422 ms for 2 million regions. I suppose that waking a core takes about as long as checking 64 KiB |

The decoder refuses keys out of order and impossible peers. Spans cannot overlap, since each ends where the next starts. At the end the
regions, gaps, bytes, keys, spans reported in the round and the sum of the IDs must equal what the tree had counted. That sum is
the only addition to applying, and only for a region that enters or leaves. It stands in for looking for an ID that appears twice, which would
take memory. A wrong version, term or store, a wrong key that is still in order, and the departed IDs are not checked.

Planting damage showed that a capture of a tree that had lost a span never ended, and neither did one whose step ended at a key out of order. Both now end, and fail the check.

At 2 million regions on 8 cores of a shared machine, alternately, from `BenchmarkMap/Snapshot` and `BenchmarkContended/entry=1280/snapshots=true`:

| | Before | After |
|---|---|---|
| A snapshot by itself, ms | 134, 128, 127 | 299, 258, 270 |
| At 2 M heartbeats a second: p99 of applying, ms | 1.3, 2.6, 1.6 | 1.3, 1.3, 1.3 |
| The same: snapshot, MB/s | 361, 355, 319 | 223, 261, 199 |
| Most heartbeats a second, millions | 6.9, 8.0, 5.7 | 5.9, 6.7, 6.3 |

A replica limits its snapshots to 168 MB/s, so they take no longer. Six more pairs ran while other work had the same cores, with p99s of 1 to 72 ms
before and 4 to 20 after. In those a snapshot mostly went at about half its former speed, so on a replica that is short of cores it does take longer.

## Figures

One run each on a shared 32-core machine, in memory and before that check, keys of 23 to 41 bytes:

| | 2 million | 20 million |
|---|---|---|
| Bytes a region | 47 | 47 |
| Encoding, in holds of 512 spans | 0.26 s | 2.7 s |
| Restoring the tree | 0.60 s | 6.0 s |
| That and building the index | 0.90 s | 9.0 s |

A restore keeps the old tree until the new one has been read, so that a damaged snapshot changes
nothing. It frees the index first, to make room.

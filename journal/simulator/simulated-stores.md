# Simulated stores with no process in charge

All figures here were taken on a 32-core machine that was shared with other builds and tests (load average 15 to 60). They chose between designs; they are not results.

## Who does which work

A workload asks for, say, 200,000 writes a second on Zipf keys, over up to 1,000 hosts, while regions move between them. No process can hand that work out.

| Option | Cost | Outcome |
|---|---|---|
| Each host draws its share, and sends each item to the key's owner | With 8 hosts, 7 of 8 writes cross a socket; with 1,000, nearly every one is a packet of its own. The sender needs routes, so the load would stop whenever the service under test does. | Not built. |
| Each host draws the whole stream from one seed, and keeps what it leads | A Zipf draw and a bit test for each foreign item. No messages. | Built. |

The second has one hard case: during a handover both hosts, or neither, could claim an item. The sender keeps claiming until it hears that the region has arrived, and the answer says when the receiver began to claim. The sender then drops what fell due after that, and forwards the rest.

Work that is uniform over *current* regions needs their total, which no host knows. Scaling by the initial total would make splits feed on themselves: more regions, a higher rate, more regions. So a host reads the total from the size index, as often as it can change by 2%. That sets a rate only. No check depends on it.

## Handovers that survive a kill

A receiver that may refuse must remember each refusal, since a try that timed out can still arrive later. So it never refuses. A first call, which binds nobody, finds out whether the destination is live. Then the sender saves its intent and repeats the handover until it is taken. The receiver keeps a receipt, and forgets it when the sender says that it has saved the outcome. If the neighbour of a merge has gone by then, the region arrives as a move and the merge is tried again from there.

Three cases turned up while reasoning about it:

- A region can come back before its sender has heard that it left. The receiver says "not yet" to anything that overlaps what it holds.
- That rule protects the records on disk only if two regions with one ID always overlap. So an ID stays with its end key: the last piece of a split keeps it, and the right side of a merge.
- A host keeps its copy of a region that left, because deleting it could race with a feed's read. If deletes were dropped at the retention point, that copy would bring a deleted key back when the region returned. So a key's last version always stays, even a delete.

### What hot regions broke

The first version passed its own tests, and failed on workloads with everything in one place.

| Workload | Seen | Cause | Change | Then |
|---|---|---|---|---|
| 1,000 regions; Zipf 1.3 for both 1,000 moves and 5,000 writes a second; one host killed | 34,598 of 47,201 writes done | A region was moved again on arrival, so its waiting writes seem to have chased it from host to host, until the kill took them. | A region stays 30 ms where it arrives. | All done, in a run without the kill |
| 2,000 splits and 300 moves a second on two tails | 2,235 and 331 offered | A crowded change was drawn again at once, while the receiver drew it too. | Once a region is sent, its work waits for the answer. | 1,991 and 295 |
| Transactions of 4 keys, with half the stores dead | 1,541 of 1,588 done | Each try drew every key afresh. | A try keeps the keys that it could register. | All done |

## Storage

Pebble gives atomic batches, recovery and ordered reads for about 300 lines of ours. It has costs: a program that only imports it took 88 CPU-seconds to build, and a host's folder takes up to 141 MB before the first write, in preallocated logs. A log of our own would need an index in memory that grows with the history, and compaction; it was not built.

Pebble shows a batch to readers before it has synced it. A feed could then read a change that a kill takes back, so no read starts during a commit.

**Wrong guess:** that an empty range read costs about 3 µs. A feed server that connects asks once for each region. With a million versions on disk that took 63 µs (`BenchmarkHistoryOfAQuietRegion`), or 16 s for a host of 250,000 regions. A host now keeps the newest timestamp for each initial region in memory, and answers in 1.1 µs (`BenchmarkQuietHistory`).

## Being on time

| Waiting 300 µs | Late by, p50 | p99 |
|---|---|---|
| `time.Sleep` | 789 µs | 879 µs |
| A timerfd in Go's poller (`internal/sim/alarm`) | 36 µs | 90 µs |

The first would have added most of a millisecond to every heartbeat.

One host against one replica, 12 s each:

| Host | Threads | Cores | Peak memory | Lateness p50 | p99 |
|---|---|---|---|---|---|
| 750 stores, 2.5 million regions, 250,000 heartbeats a second | 32 | 1.25 | 1,287 MB | 0.18 ms | 0.50 ms |
| the same | 1 | 0.81 | 1,031 MB | 0.20 ms | 9.0 ms |
| 75 stores, 250,000 regions, 25,000 writes a second | 32 | 0.82 | 317 MB | 0.09 ms | 0.48 ms |

Of the first row's profile, 39% is the Go scheduler waking and parking threads.

Under `quarry sim run`, which also checks every report, the first row's host was 3.7 ms late at p99, and its clock's goroutine was busy 51% of the time. Regions lay in memory in key order, so each heartbeat missed the cache for its row and again for its keys. Laid out in the order of their heartbeats, they take 37% and 1.75 ms. The same host was 2.96 ms late on two threads and 1.44 ms on four: the checking occupies a thread for milliseconds at a time.

The first row's profile also showed the client's batching timer sending frames, although every store flushed at each tick. They were the late and repeated heartbeats, each waiting 6 ms alone. At 1.5% of all reports they would have set the p99 by themselves, so they are now flushed on release.

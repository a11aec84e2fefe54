# Why feeds collapsed under `ingest`

**A million writes a second have not been shown.** Four kinds of work that grew as feeds fell behind were removed, and a quarter of that load now keeps up.

## The problem

At about 600,000 writes a second, on one machine and on a fleet, feeds fell over 20 s behind and read the stores' history. A quarter of `ingest` on 8 cores fell 14 s behind, and so did an eighth, by 7 s, with a core to spare.
So some work had to grow dearer as it fell behind. All runs here were on a shared machine, void for the simulator's lateness, and single unless it says otherwise. None missed a change.

## The causes

| Cause | How it was known | Change |
|---|---|---|
| A write that a tick passes is announced, in up to three events, and each costs two servers a search. A store that slows down announces nearly all of its writes | Holds and their zones took 11 of the servers' 42 core-seconds | A busy store's tick stops short of the writes begun since the last |
| While any scan of a store was under way, each of its changes searched for its region. A server that is behind always has one | By reading; `commit` took 2 of those seconds | Only keys that are being attached are searched for |
| A subscriber on the log's disk that met another's read slept until its next round. Wide ones fall behind together, and read the same pieces | By reading. With a third of the cores idle, they stood still from about when they left memory until the load ended | It is woken when that read ends |
| One process of the simulator checked the deliveries of a thousand connections, however many those were. Its chains of recent changes missed the cache | By reading, and its profile | A worker for each 300 MB a second, and shorter chains in large rings |

| Step | Run | Before | After |
|---|---|---|---|
| The first two, and cheaper simulated writes | An eighth, on 8 cores: writes done a second | 87,800 | 124,000, which is all |
| | The servers' µs a write in `Stream.Apply` | 6.9 | 1.25 |
| The third, with shorter rounds for busy connections | A quarter, on 16 cores: delivery p99, ms | 8,585 | 208 |
| | Its resolved lag, ms | 1,073 | 434 |

The shorter tick costs a busy store's other keys as much lag as its oldest young write, and never more than a tick. At first it went by the count of open writes alone. Two tests then showed a large transaction holding its store's other keys for a tick.
So the store must also have committed half as many since the last.

Starting the log's writeback waits while the disk's queue is full, so it has a goroutine of its own. That is by reading: on this disk `BenchmarkAppend` gave 535 and 540 MB/s before, and 550 and 551 after.

## Where the time goes now

At a quarter, a server spends about 2.7 µs on each change that it captures: 0.8 to relay it, 0.7 to read and apply it, 0.5 to seal it and 0.7 to save it. Sealing and saving are each done by one goroutine at a time, which bounds a server at about 1.5 million changes
a second. `ingest` asks 500,000. Sending to subscribers costs as much again, half of it in the kernel.

One server took 410,000 changes of 1 KiB a second, which is 400 MiB, and delivered as many, on 2.3 cores. Over 8 s, delivery p99 was 41 ms and lag 270.

## Falling behind ends

These are a quarter of `ingest` on 16 cores, with one replica, for 22 s.

| While the writes go on | Result |
|---|---|
| Every subscriber pauses for 6 s | Narrow ones caught up in 1.8 s, and those to every key in 5.6 |
| The same, without the third change | 1.7 and 4.8 s. **So beside shorter rounds, waking gains nothing here** |
| A feed server pauses for 5 s | Delivery p99 reached 2 s, and was under 500 ms from 6 s after its return. The shards moved twice, and 617 MiB of history were read |

In each, the shards also moved about 2 s into the load, since the first are placed while the map is being loaded. That alone took 90 to 100 MiB of history, so at full size it may pass the workload's 256.

## At full size

One run of 15 s on 32 cores, of which the host withheld much, did 516,000 writes a second. Feeds drained in 35 s, with 661 MiB of history and 24 million repeats. Without the third change they took 49 s and 4,661 MiB, but twice as much time was withheld from that run.
Resolved timestamps stood still throughout, and that was not traced. In a small run that was as short of cores, the simulated stores' own ticks were 2 s late. A subscriber that changes servers starts again from its resolved timestamp, which would explain the repeats.

## A simulated write

**The aim of 8 µs was missed again.** Values are now spelled out only while they are read, random regions are fetched sixteen at a time, and a young write's key lies beside it. In three alternate runs of 40,000 writes a second,
a write cost its host 9.3, 10.3 and 9.8 µs before, and 8.6, 8.8 and 9.1 after. That includes 0.4 for counting load, which is new. Finding the key in `Begin` takes 2.2.

| Tried | Result |
|---|---|
| Huge pages for the heaps of hosts and feed servers | A host took 0.59 cores against 0.57, and a server the same |
| A leaf's heads and tied keys read together, so that their misses overlap ([the patch](../../experiments/ingest/overlap-leaf-misses.patch)) | 1,390 to 1,500 ns for a cold search, against 1,290 to 1,470 |
| A host that is behind begins no write for 0.25 ms in every 3, so that Go polls the network | 27,800 and 22,600 writes a second against 24,700, with a whole cluster on two cores, and the same lag |

## On a network that is too narrow

**This is the trace. [feed-handover.md](../delivery/feed-handover.md#a-full-link) has the cures.** [On a fleet](../measuring/separate-machines.md#a-third-visit-heavy-writes-and-crowds-under-tls), 30 s of `ingest` led to 16 GiB of history, and most subscribers had not drained a minute later.
Its logs show that the shards were cut anew seven times. By the run's timings, six of those came after the last write. So did both cuts of the run with half the writes.

It was reproduced on 8 cores with a twelfth of `ingest`: 82,700 writes a second for 25 s, or about 0.7 GB. That had one replica, 60 stores on two hosts, 40,000 regions, and 297 narrow and 3 wide subscribers.
In a network namespace, `tc` gave each of four servers' ports an `htb` class with a queue of 2 MB. A server needs about 430 Mbit/s. At 200, the least possible drain is about 29 s, and narrow subscribers must fall behind too.
At 330, which is about the fleet's share, it is 8 s, and they need not. Every run was void, with the simulator late. None skipped a change.

| At 200 Mbit/s | New cuts | History, MiB | Repeats, millions | Drain, s | Subscribers that expired |
|---|---|---|---|---|---|
| Unchanged, three runs | 2, 2, 1 | 7,329, 3,920, 2,301 | 7.5, 4.8, 5.3 | Over 60, 49, 50 | 0, 2, 2 |
| Writes are sampled at the relays, three runs | 0 | 231, 328, 326 | 3.0, 5.2, 6.7 | 44, 57, over 60 | 0 |
| No writes are reported, and all stores catch up at once | 0 | 357 | 5.1 | 51 | 0 |
| No writes are reported, and no subscriber compares servers | 0 | 266 | 0.6 | 37 | 0 |

Drains leave out the subscribers that expired. These are the steps.

1. **Capture has no claim on the link before subscribers.** A relay's queues to the other servers fill, so capture falls behind, and every subscriber with it. At 330 Mbit/s, narrow ones waited 7.4 and 7.3 s for a change, with no new cut and 16 MiB of history.
2. **The shortfall lands on a few stores.** A follower whose queue is full drops out of a store's stream, while other stores stay live. In one run about two thirds of what servers captured was under 2 s old,
   yet their resolved timestamps hardly moved from the first second on. A store keeps 16 MiB of its stream, which would explain the 300 MiB of history that remain without cuts.
3. **The leader takes what a server captures for what is written.** One that is behind reports too little, and then too much while it catches up. Seconds after the last write, servers captured from 0 to 128,000 changes between two renewals.
   Attaching the keys that moved counts as writing too. New servers count as caught up after 8 s, and the old ones then drop logs that subscribers still need. That caused about nine tenths of the history.
4. **History is read many times over.** Stores read three to eleven times what was written. By reading, a scan ends when its next page is not wanted within 100 ms, and loses all that it has read ahead. That share was not measured.
5. **Subscribers take congestion for a slow server.** They moved 250 to 650 times a run, and each move starts again from a resolved timestamp that step 2 has held back. That caused about nine tenths of the repeats, by one run.
   One left a stream that was giving changes, 62 s behind, when no server was. Probably its probe waited behind its own changes. Its start was past the retention point by then, so it expired, in a run with no new cut.

| Tried | Result |
|---|---|
| Each store's first relay samples its writes, before any server's backlog can distort them | It ends the needless cuts, as above, but the drain is no shorter. Not kept yet: in a rolling upgrade, old and new servers' reports would add up to a false skew. It also changes what a server's listed changes a second mean, and 64 quantiles over all keys are too coarse for many servers |
| Subscribers that are behind get no turn while the relay writes a backlog | At 330 Mbit/s, narrow ones' lag was 6.9 and 5.6 s against 11.7 and 8.7. Their delivery was no better, and the drain took 16 to 17 s against 12 |
| A read of history goes only as far ahead as it has been taken | Stores with long runs of keys are no longer read side by side: 98 s in `TestTheStoresOfAWideRangeAreReadSideBySide`, which allows 12 |
| Counting only recent changes, or moving no shard while a server is behind | Not built. A server that is behind because its shard is hot would never be relieved |

Sampling at the relays has since shipped. A patch keeps [the other trials with their tracing](../../experiments/ingest/narrow-network-switches.patch).
The next things to try are a relay that slows all of its stores alike, so that resolved timestamps go on rising, and a move that weighs what it would repeat.

When these runs were short of cores instead, the simulated stores did half of their writes or fewer. Where the links had room, all four servers then lagged alike, which points at the stores' own ticks.

## A million writes a second

**Lag stays under 1 s, and a write was not made cheaper.** [The pump](../../experiments/delivery/overload) wrote for 12 s to eight servers on 16 cores, with 2 million regions, 2,997 narrow subscribers and 3 to every key, in turn with v0.7.0's servers.

| | v0.7.0 | Now |
|---|---|---|
| Lag p99 of the worst second, ms | 354; 352; 416 | 936; 385; 704 |
| Narrow subscribers' delivery p99 in the median second, ms | 84; 72; 76 | 74; 68; 74 |
| Servers' cores | 11.7; 12.0; 12.0 | 12.3; 12.4; 12.1 |

The worst seconds are worse. They were not traced, and that build had [pacing](../delivery/full-link.md#what-failed), which could begin on loopback.

On a fleet, `ingest` itself made 970,000 writes a second, in one void run. Narrow subscribers had 532 ms for delivery and 938 for lag. Those to every key waited 10 s, since the simulator's check took 21 s of their one goroutine's 30.
Eight servers spent 16 µs on a write between them:

| | µs | Least |
|---|---|---|
| Sending to 6.6 subscribers | 3.5 | 1.0, for the sockets |
| Saving it twice | 2.7, of which the kernel takes 2.0 | 0.7 |
| Reading it from its store, and relaying it | 2.7 | 1.0 |
| Applying and sealing it twice | 2.0 | 0.5 |
| Waking threads | 1.8 | 0 |
| Resolving | 1.3 | |

The least is an estimate: 0.4 ns a byte for each socket or file, and two copies in memory. So the servers are five times above it, with no part over a quarter, and half of their cores idle.
Writing past the kernel's cache would save an eighth, but the cache is what absorbs a surge and serves those who are just behind. Capturing each shard once would save a third, and cost failover.

# A log on disk, merged by key

**Problem.** At 30a1359 a feed server wrote its log to disk only for a connected subscriber. One that came back later than the memory reached, a few seconds under 200,000 writes a second, read the stores'
[history](feed-history.md), and a wide one never caught up. A narrow one that was behind on disk read every block whole.

## The layout

A subscriber to a thousandth of a server's keys has one or two changes in each block of 512 KiB. So an index of single blocks cannot make its cost follow what it gets.

| Design | Bytes read for each that it gets | |
|---|---|---|
| Whole blocks, as before | 1,000 | Calculated |
| Blocks indexed in slices of 32 KiB | 64 | Calculated |
| Blocks merged by key into segments of 8 MiB, in pieces of 32 KiB | 5 | **Chosen** |
| A log-structured database | About 1 | Not built. It writes each change several times, and reads in no order of time |

A segment's index stays in memory, at about 40 bytes a piece, and counts against the log's share. Segments are written as soon as they are due, so all of that share is slack for a slow disk.
Each change on disk has its place in its block, so a cursor whose block leaves memory repeats nothing, and goes on in the middle of a long value.

Three alternate runs on two cores of a busy machine:

| | Before | After |
|---|---|---|
| `BenchmarkReadBack`, a thousandth of 1 GiB | 297 to 345 ms | 2.7 to 3.9 ms |
| The same, all of it | 339 to 464 ms | 536 to 616 ms |
| `BenchmarkAppend`, to the disk on one goroutine, 1 KiB | 728 to 870 MB/s | 568 to 646 MB/s |
| The same, 100 B | 311 to 352 MB/s | 176 to 232 MB/s |

So the merge costs writers and wide readers a quarter to two fifths of their pace. In a server it has a goroutine of its own.

## Copies

| A change is | Before | After |
|---|---|---|
| Copied, kernel apart: relay's queue, mailbox (if the stream is busy), frontier's batch, builder, sorted block, send buffer | 5 or 6 times | The same, and once for the disk |
| Decoded: relay's filter, frontier, builder, sample of the load | 4 times | The same, and once for the disk |

**None was cut.** The builder now copies a run at once, sorts numbers in place of keys, and does so outside the lock that appends take, and a block's memory is not cleared first. At 290 MiB/s of 1 KiB changes a server used
0.67 cores: 48% in saving (21% in the kernel's write), 14% in appending and sealing, and 14% in all the copies before delivery. Of those, the first touch of cold memory is most, and would only move to the next copy.
So the saving goroutine is the limit, at about 850 MiB/s. At 0.09 ns a byte for a copy and 0.27 for the kernel's write, its floor is 2.6 GiB/s.

Touching each block 8 KiB ahead of the merge, to hide cache misses, gave 538 to 720 MB/s at 1 KiB and 232 to 266 at 100 B. That is within the noise, and it was dropped.

## When the log lacks something

| Case | Rule | Why |
|---|---|---|
| The disk is small, or others fill it | The log takes no more than it leaves free | A fixed default is too small for a busy server, or fills a disk that it shares |
| A write fails or hangs | Only those blocks are lost. Older segments stay in use | A pause of the disk used to cost all that was on it |
| A read is slow | Its goroutine waits 2 ms, and is woken later | It serves live subscriptions too, and used to wait up to 3 s |
| A read fails | That segment is lost, and twice as many at each further failure | Each separate stretch of history visits every region |
| A boundary has moved | Only the keys that came are read from the stores | A sliver used to send the whole shard there |

The log is of no use after a restart: it is not synced, and the other server of each shard has the same changes.

Each write asks the kernel to begin flushing it. Without that, heartbeats' p99 in a small `catchup` rose from 6 to between 38 and 189 ms once the log's pages were half a minute old, on a disk that others used too.
With it, the slowest sync of a full `catchup` was 19 ms. The two were not compared on one quiet machine, where a run of 40 s without it had 23 ms.

## Results

Single runs, with no flags. Both full ones, on 32 cores, were void: the simulator was 4 ms late.

| Run | Result |
|---|---|
| `catchup` at a fifth of the rate and a quarter of the time, on 7 cores | Drained in 0.1 s, with 5 MiB of history. 30a1359 took 45 s and 840 MiB, on 4 cores |
| `catchup` | Three minutes were made up in 4.2 s by narrow subscribers and 20 s by the wide one, with 0.6 MiB of history. **Live subscribers missed their limits:** delivery p99 342 ms against 150, and lag 635 against 500. So did lookups, at 97 ms |
| `catchup` at half the size, 30 s back, with few routers, on 14 cores | Void, and every limit held: live delivery p99 was 80 ms |
| 400 MiB/s of 1 KiB changes to one server, three runs of 8 s | All of it went to the disk, on 1.1 to 1.4 cores, with delivery p99 of 33 to 35 ms |
| `firehose`, each of two servers killed for 1 s in turn | Lag of 2.8 s at most |

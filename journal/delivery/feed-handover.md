# Cuts that stall nobody, and overload that ends

On eight feed servers, `fanout` and `firehose` [delivered in seconds](wide-crowds.md#at-full-size), and on a full link [overload outlasted its cause](../capture/ingest.md#on-a-network-that-is-too-narrow). New cuts of the shards were blamed for both.
Unless stated, figures are single runs on 8 cores of a shared machine, with one replica, and void for the simulator's lateness. Times are p99 in the worst window, in ms. No run of this code skipped a change or gave one out of order.

## Attaching at leisure

This has since been replaced: see [attach-by-sum.md](../capture/attach-by-sum.md).

A cut was forced under 4,600 writes a second, with eight servers, 200 stores, a million regions, and 100 wide and 200 narrow subscribers. **That the new holders kept subscribers waiting was a wrong guess:** the old ones did go on serving.
But every server asked every store for its new keys at once. The stores' own ticks were then a second late, so every feed was. Servers took the silent stores for lost, and opened second streams to them.

| Scans that attach moved keys | Delivery | Resolved lag | The stores' lateness | Seconds to attach, on one server |
|---|---|---|---|---|
| All at once | 1,294 | 1,810 | 436 | About 3, in a heavier run |
| One at a time | 387 | 639 | 25 | About 7 |
| One at a time, and a rest twice as long (ships), two runs | 71, 66 | 219, 207 | 9, 7 | About 14 |

A turn is timed by its own work, so it slows down on a busy machine, as a fixed rate would not. A slow store loses it after 30 ms.

| It follows that | Because |
|---|---|
| A server counts as caught up 8 s after it last attached anything, and no longer 8 s after the cut | The old servers must serve for as long as it takes |
| A new server passes on the old ones' changes to a client that comes early | A client that never listed the old shards cannot find them |
| Keys move at full speed if nobody subscribes, an old server is lost, the server has just started, or a subscriber waits for them | Nobody gains by leisure, or the keys have only one server |
| So they do for a shard with over 75,000 changes a second, and once 256 MiB have been replayed | What waits has more to replay, so the time grows exponentially with the rate. That is calculated, and **such a cut can still stall feeds** |

Letting go of keys also held the lock that every new subscription, probe and renewal takes, for up to 270 ms here. It no longer does. That was not timed by itself.

## A heavy feed behind one proxy

With half of `firehose` on cores that were full, subscribers to every key fell 9.4 s behind while narrow ones had 590 ms, **and no cut fell within the load.** In a trace on a full link, no heavy feed chose to leave its gathering server until the load had ended, though some fled it as slow.
They moved only if the shards' servers were on time, and on a busy cluster none is. They now move on any answer. This was timed only together with the rest, below.

## At full size

The whole workloads on eight servers for 18 s, alternately, on 32 cores that did nothing else. All runs were void. The host withheld up to a ninth of the cores in the first two pairs.

| | 30a1359 | Now |
|---|---|---|
| `fanout`, delivery | 4,653, 334, 313 | 635, 107, 90 |
| `fanout`, resolved lag | 4,751, 393, 385 | 729, 220, 222 |
| `firehose`, delivery | 696, 193, 385 | 942, 307, 140 |
| `firehose`, resolved lag | 1,032, 332, 623 | 2,425, 754, 475 |

In the first `fanout`, only the two seconds in which subscribers connected were slow. The first `firehose` had a cut as its load began, and was slowest 13 s later. That was not traced.

The final code was then run in the same way against the code just before these changes. `catchup` had its full load, but lasted 40 s and went 28 s back. All runs were void, and the host was busier in the first pair.

| | 2f423826 | Now |
|---|---|---|
| `firehose` on eight servers, delivery | 446, 100, 90 | 274, 86, 83 |
| Its resolved lag | 520, 279, 295 | 651, 313, 297 |
| `catchup`, live subscribers' delivery | 146, 103, 103 | 109, 102, 103 |

**So on a quiet host with no cut, the old code holds `firehose` too,** and these changes gain little there. Only the first pair had a cut near its load, and both missed the limits.

## A full link

This is [a twelfth of `ingest`](../capture/ingest.md#on-a-network-that-is-too-narrow) for 20 s, with packets of 1,500 bytes and BBR. Each server needs about 430 Mbit/s, and 270 without the three wide subscribers.

| Step of the loop | Rule |
|---|---|
| The leader weighed what was captured | Each store's first relay samples its writes. Servers begin their quantiles by chance, so that together they are fine enough. While servers of two releases report, no shard moves for load |
| A cut dropped logs that were being read | A subscriber reads the old log to its end, where the new one has begun |
| Subscribers took congestion for a slow server | One that would get over 2 s of changes again stays if its server has resolved half of them, and otherwise moves only to one that has |
| Capture shared the link equally with subscribers | While most of the relay's connections wait for the network, those who catch up rest between writes, twice as long at each look |
| A full server makes the *others* late, so their subscribers fled to it, until one server had 12 and the rest about 100 each | It refuses probes |

| At 330 Mbit/s | Narrow subscribers' delivery | Their lag | Repeats, thousands | Drain, s |
|---|---|---|---|---|
| Before, two runs | 5,505, 11,665 | 4,915, 9,896 | 829, 932 | 12.2, 14.5 |
| The first three rules, and a rest as long as the link's queue after a loss ([the patch](../../experiments/ingest/rest-by-queue-delay.patch)) | 10,486 | 10,093 | 584 | 14.6 |
| The first four rules | 5,505 | 4,391 | 330 | 12.6 |
| All five, two runs | 2,540, 1,630 | 2,179, 1,999 | 172, 248 | 11.6, 12.4 |
| The same, if one clogged path does not count (ships), two runs | 1,516, 2,966 | 1,933, 3,260 | 334, 369 | 14.5, 13.5 |

So priority showed no gain until the stampede was stopped too. The rest by the queue's length failed because little was lost, and because it still left half of the link to those who were behind.
With packets of 64 KiB, the first three rules alone gave narrow subscribers 4,358 against 1,401 before, in one run each.
**Narrow subscribers still wait seconds.** In the run that was traced, capture was up to 3 s behind in the first 10 s of the overload, and mostly on time from then on.

| At 200 Mbit/s | New cuts | History, MiB | Repeats, thousands | Drain, s | Subscribers that expired |
|---|---|---|---|---|---|
| Before | 1 | 1,309 | 1,554 | 42 | 1 |
| The first three rules, and the rest that failed | | 144 | 1,552 | 36 | 0 |
| All five | 0 | 215 | 700 | 36 | 0 |

The least possible drain is about 23 s. A relay still leaves its shortfall on a few stores, whose streams then overrun, which would explain the history that remains.

One clogged path does not count as a full link, since the narrow part may be the peer's. So with two servers nothing rests. There each passes over a slow relay, and goes to the stores itself.

## Other loads

| Load | Result |
|---|---|
| 30,000 writes a second to a hot range that moves twice, with four servers and 400,000 regions on three quiet cores, and no faults | Drained in 0.22 s before these changes and 0.26 after. The drains of 24 to 71 s were not reproduced |
| `catchup` at two fifths of the rate, a tenth of the regions, and 30 s back | Live subscribers had 73, and 103 in the worst second. Their 340 was not reproduced, and the full 180 s back was not run again |
| Half of `firehose` with 400,000 regions. Each of four servers is killed in turn for 1 or 5 s, and then three stores at a time for 1 s | Lag of 729 in the worst second for the servers, and 1,540 for the stores, their absence included |
| `slow-feed` with 120 subscribers | Each fault's worst second was about as before, and at most 2,146 against 2,376 |

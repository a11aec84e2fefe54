# One table of operations, and the read budget

**Problem.** At 8bd4cbb readers shared the leader's cores and memory without limit. 64 scanners took heartbeat
p99 to 41 ms on 8 cores and 195 on 4; one connection with 1,000 unread lookup streams took it to 2.8 s and the
replica to 4.6 GiB. A lookup had four paths (a frame in a shared round, a frame inline, a gRPC call, a gRPC stream),
so any limit would have been written four times.

## The table

`replica/operations.go` has a row for each method: its frame op, longest request, and a `read`, `call` or `stream`.
Frames, gRPC and HTTP differ only in a codec and a price. Roles stayed in `security/policy.go`, keyed by the row's
method, because gateways and feed servers check the same table and may not import the replica.

- **gRPC takes in a whole message before a handler sees its length.** `port.NextLength` calls two exported methods
  of its internal stream type to read the header first. An upgrade of gRPC that drops them stops the start.
- **gRPC raises a stream's window to 16 MiB by itself.** It is now fixed at 64 KiB.
- **`Send` returns before the bytes are written.** Each answer's buffer names the call as its pool, so gRPC's
  freeing it is the signal that it has gone.
- **Spans are encoded by hand**, from the tree into a pooled buffer. A property test holds that against the
  generated code.
- **Lookups and cuts are paged only on request.** An old client would take a short answer for the whole.

## The budget

Three designs were built. The two that lost are patches in `experiments/readbudget`, against 0f8a670.

| Design | Bounds | Orders |
|---|---|---|
| `slots` | How many reads run at once: a quarter of the cores for small ones, a quarter for large | As the product |
| `one-lane` | Cost per second, in one token bucket | Fair queueing alone |
| The product | Cost per second, in one bucket for small reads and one for large | Fair queueing, with credit first |

A slot covers only the handler. Most of a small gRPC call is spent outside it, in the connection's two goroutines
and their system calls: 25,000 sizes a second took 2.5 cores, a tenth of that in the index. So a turn is charged a
price for its transport as well as its own time.

Fair queueing alone fails a light reader among enough greedy ones. With 10,000 of them on 1.3 cores each gets
about one call a second, which is less than the light one asks for. What tells them apart is not work done but
time spent waiting: a greedy client always has a read in the queue. That is `credit`.

## Measurements

All are single 10-second runs on 18 cores of a shared, busy machine, with 8 for each replica, and include the
moment when the readers arrive. Undisturbed, heartbeat p99 was 2.1 ms and the leader took 616 MiB.

Every reader of `crowd` at once (`experiments/readbudget/readers.json`), at 0f8a670:

| Design | Heartbeat p99, ms | Light lookups; sizes | Leader's cores | MiB | Slowest sync, ms | Heavy scans, regions/s | Heavy sizes/s |
|---|---|---|---|---|---|---|---|
| `slots` | 53 | 36; 34 | 5.5 | 1,560 | 35 | 154,000 | 22,500 |
| `one-lane` | 30 | 19; 22 | 3.8 | 1,431 | 26 | 60,000 | 3,100 |
| The product | 18.9 | 13; 12 | 4.1 | 1,540 | 7 | 60,000 | 6,900 |
| The product, before new connections were paced | 30 | 15; 17 | 4.3 | 1,697 | 17 | 60,000 | 7,300 |

The product did best, though it also had the quickest disk. It **misses both targets there**: 2 ms over the undisturbed run, and 1,536 MiB. Room for long
requests was cut from 48 MiB to 32 afterwards. On 4 cores, at 3172408, heartbeat p99 was 44 ms and light reads 26 and 28,
which **misses 20 ms**, in 1,175 MiB; a third to three quarters of the heavy clients, other than those asking for sizes, got nothing
in those ten seconds. No run had an election. Ten times the readers has no valid run.

One load at a time, on earlier builds:

| Load | Build | Heartbeat p99, ms | Light lookups; sizes | MiB | Slowest sync, ms | Within 2 ms |
|---|---|---|---|---|---|---|
| 64 large lookups | 0e3bbe7 | 4.3 | 3.6; 3.6 | 788 | 7 | No |
| 300 watches | 0e3bbe7 | 3.3 | 3.7; 4.1 | 650 | 6 | Yes |
| 1,000 unread lookup streams | 0e3bbe7 | 2.3 | 2.5; 2.8 | 811 | 7 | Yes |
| 1,000 asking for sizes | 59f5209 | 4.4 | 4.3; 5.2 | 787 | 17 | No |
| 64 scans | 59f5209 | 4.8 | 3.0; 3.0 | 719 | 33 | No |
| 4,000 unread watches | 59f5209 | 11.1 | 4.5; 5.0 | 1,050 | 56 | No |

`routers`, with its single lookups halved to 150,000 a second, was void on these cores with every build:

| Build | Lookup p99, ms: single; batches of 50 |
|---|---|
| eedf3de, before the budget | 38; 451 |
| 896138a | unanswered; 16,450 |
| 0f8a670 | 216; 1,999 |
| 3172408 | 8,913 in the worse window |

So on a saturated machine **`routers` is slower than before**. A follower saved up only 3 ms of its share, which a
longer stall loses; it now saves 100 ms. That cause is a guess, and the change has not been measured.

With no reports, at 100,000 regions and two seconds a load, a second:

| Build | Scanned regions | Cuts | Keys looked up | Filtered regions | Sizes |
|---|---|---|---|---|---|
| eedf3de, before the budget | 3.3 million | 895 | 1.6 million | 45 million | 45,000 |
| 0f8a670 | 25.6 million | 966 | 6.1 million | 55 million | 43,000 |

## What went wrong on the way

| Guess | What happened | Now |
|---|---|---|
| A gRPC call costs 40 µs outside its turn | It was about 100. 1,000 size clients took heartbeat p99 from 2.1 ms to 11 | 120 µs a call; p99 4.4 ms in the next run |
| A turn's length is its cost | Two thirds of a large lookup's turn was spent waiting for the tree, and most of a size's for the index | Waits for locks are not charged |
| Clients without credit can share the lane of large reads | `routers` fell to 3.9 s and stayed there: a router that falls behind is always waiting, so it never earns its way back | Credit only orders the small lane |
| A turn for each read is cheap enough | It is until reads queue. Then each had a turn and a write of its own, probes queued as well, and clients moved to the leader. 97% of lookups failed or were late on a saturated machine, where the old code had a p99 of 450 ms | A connection's waiting reads share a turn and a write, and probes do not queue |
| A long HTTP body can be admitted like any request | It was admitted twice, and waited for itself | Once, before it is decoded |

## Left open

- A gateway is one client, whose share [its own clients divide](../bugs/KB15.md).
- A connection is known as a store's only once it has written. While readers are being evicted,
  connections are accepted at 1,000 a second, and a store that dials then [waits in the same backlog](../bugs/KB15.md).
- Any report in the last second turns the shares on, however few there are.
- Status probes on frames are outside the budget, and [take one core at most](../bugs/KB15.md).

## A watch across a forced recovery

A forced recovery can lose log positions and use them again, and a watch resumed from one got neither an error nor
a clear. Responses now carry the term of the last `SkipAhead` command, which the state already kept, and a watcher
whose term differs starts afresh. A count would not do: a second recovery can lose the first one's command. Open
watches compare it at every round, since a few entries can be applied before that command.

# Shared rounds for reads

**What ships:** a few workers answer the small reads of all connections together, and write the answers themselves. It replaces the turns of
[read-budget.md](read-budget.md). The runs that judge it are in [short-of-cores.md](../measuring/short-of-cores.md).

## The problem

At 5e95b76 each lookup took a turn, a hold of the tree and a goroutine of its own. A follower that fell behind stayed behind: 27% of lookups went
unanswered in a stampede, and light lookups waited 3 s after a mass eviction. A profile of `rated` put a third of the leader's time in the goroutines
that wrote answers, one for each connection, and a sixth in the scheduler.

## The design

- **A job, not a turn.** A read is a `budget.Job`. A worker takes jobs in turn by connection until they weigh about 256 µs, looks up all their keys
  together, and flushes each connection once. A connection that has fallen behind gets up to 128 answers in a write, so its reads get cheaper.
- **Writes never wait.** `port.Socket` lies beneath TLS, tries each write once, and keeps the rest for a goroutine that exists only until that is sent.
  So a connection has one goroutine, its reader, where it had up to three. Answers to reports go the same way.
- **Frames are never refused for waiting.** Past 128 KiB the connection is not read, and the excess stays in [the client](client-pool.md). The other way
  was to read everything, and drop what has expired in one answer. That costs the replica the reading, 200 MB a second in the larger surge, and was not built.
- **One measure of cost:** the time that a round takes. Only gRPC and HTTP, which work outside it, still have a price.

Gone are the gate of six readers, the eight turns for each client, the cap on a small turn's charge, the timers that
dispatched turns, two sizes of burst, and the price of a frame.

## What was kept of the old budget, and why

The plan was round robin for large reads and one limit on gRPC calls a second. Neither was built as such, so **there is no measured comparison**.

- Start-time fair queueing stays. With round robin, a watch's small responses would wait a whole cycle of 64 scanners' turns, and feed servers depend on watches.
- Credit stays. Under one limit for all gRPC calls, a light reader queues behind 1,000 greedy ones: 100 ms at 10,000 calls a second. A price of
  120 µs a call, charged to the same share, is that limit with an order.

## What went wrong on the way

| Guess | What happened | Now |
|---|---|---|
| 64 keys a hold is enough | In a stampede on a crowded machine each handover of the lock took milliseconds, and five workers answered 25,000 to 150,000 keys a second with the follower's cores mostly idle | A hold lasts as long as it was overdue, and a round after such a wait takes more |
| Five cores' share needs five workers, and waits for locks can be charged | Two followers answered 1.1 million keys a second of 2 | Eight workers, and waits are free again. It is [still slower than before](../measuring/short-of-cores.md#a-regression-that-is-left-lookups-in-batches) |
| So rounds should grow with the backlog | A light reader then waited 1.7 ms in the test that allows 1 | They grow only with the wait for the lock |
| Light clients should always go first | A thousand equal routers split in two. Some kept their credit and took the share in single lookups, and the rest waited 5 s. On one-core followers, 44 and 91% were late or unanswered | Light clients have half of each round: 25 and 29%, in alternate runs at a load average of 70 |
| A ping can compute a fresh status | Hundreds of sessions queued for the consensus lock, 20 s of waiting in one second | It is computed each 10 ms, and at a ping only after a freeze |
| `crowd`'s spikes are the collector's assists, and collecting early would end them | Spikes do come with collections of 40 to 140 ms. But each new goroutine assists whatever the goal, and gRPC makes one for each call. Collecting early gave p99 55 ms against 58, twice the collections, and 770 MiB against 883 | Not kept: `experiments/readbudget/collect-early.patch` |

## Two faults in gRPC's path

- **A cancelled call's answer is never freed** if the cancellation overtakes it. A call's debts are now written off when it ends, and it does not end until
  its answer is written, unless that is under 2 KiB. My first test cancelled a stream with its answer queued, and passed on the old code: only the race leaks.
- **Pausing after each small read was a rate limit under TLS**, which returns one record at a time. The pause is now beneath TLS, and follows only a read that
  emptied the socket.

## What is left

Waking threads is now the largest cost: 32 to 35% of a replica's time, by a kernel profile. With three cores in place of eight, the replicas did half of
`rated` in 4.2 and 4.8 cores instead of 6.7 and 6.9. Go's poller wakes a thread for nearly every packet. A poller of our own that looks twice a millisecond
would avoid that, for perhaps a fifth of the cores. It would be about 150 lines for Linux alone, and was not built.

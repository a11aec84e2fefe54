# KF29: subscribers that fill a feed server's link delay the others

**Found by** a model reading the project's records. **Mended for a link with a queue, by [yielding to that](../delivery/yielding-to-a-queue.md). It is still open for one that drops packets instead, for a hundred wide subscribers, and often for wide ones over gRPC.** What follows is from before. [feed-handover.md](../delivery/feed-handover.md#a-full-link) has the earlier remedies, and [full-link.md](../delivery/full-link.md) one that meets the limit here and misfired on a fleet.

**How it shows.** `experiments/waits/full-link.sh QUARRY`. Two servers send at most 100 Mbit/s each, and 30 subscribers to every key want five times what both can. Fifty narrow ones then wait for about 2 s.

**Cause.** TCP gives the relay the share of one subscriber, and every feed waits for the relay. Those who catch up are meant to rest then, but:

- With two servers the relay has one path, and one clogged path does not count as a full link.
- Each connection gets a write of up to 128 KiB with each keep-alive, without a turn and so without a rest. In a trace, some 15 connections stayed clogged for seconds though the rest was at its longest.

**Tried.** [The patch](../../experiments/waits/subscribers-show-a-full-link.patch) has all three changes. These are the narrow subscribers' p99 of delivery in ms, against a limit of 250, on four cores of a shared machine.
A star marks a void run. The last three of each row were made in turn.

| Build | Delivery |
|---|---|
| As it ships | 1,548\*, 1,761\*, 2,130, 1,851\* |
| Clogged subscribers confirm the relay's one path | 1,442\* |
| And a keep-alive brings no write while the link is full | 795, 774, 610 |
| And a socket holds 16 KiB unsent, not 256 | 489\*, 623\*, 745, 639 |
| Only the last of those | 1,925\*, 1,565, 1,507 |

The wide subscribers took 45 s or more to drain. In one run of each of the first, third and fourth rows, some had not when the simulator stopped waiting, and it counted changes as missing.

So the first two changes together take off about two thirds, and still miss. What is left was not traced, but the link's own queue holds 160 ms.
They are not kept yet. The keep-alive's write is what saves a connection from starving in a long queue for turns, so it must first keep its place across rounds. Nor was any run made with more servers or a crowd.

**Case.** `go run ./test/known KF29` has the link that drops packets. It needs `tc` and a network namespace.

# Finding replicas, retrying, and serving reads

Figures here come from a 32-core virtual machine that was busy with other work (load average 30 to
55), so they show causes and are not for quoting.

## Finding the leader

A killed leader resets its connections, but a frozen one keeps them open, and a hint from it never
comes. Two ways to notice:

- A time limit on each request, then the next replica. The limit has to cover a slow disk, so it
  is either too long for a one-second failover or causes retries whenever the machine stalls.
- After 80 ms without an answer, ask every replica who leads, and move only if another one says
  that it does, at a term no lower. A stall then costs a few probes and no retry.

The second ships. With it the longest pause in acknowledgements after a freeze was 403 to 434 ms,
of which 400 is the election timeout; after a kill, 28 to 53 ms.

**Wrong guess:** that a replica which says "serving" is fit to read from. One that has been frozen or
cut off serves at once, but holds each read until it has caught up. In the `faults` workload lookup
p99 was about 250 ms for one second each time a replica came back (windows of 130, 119 and 25 ms
against a limit of 20). Each replica now makes a trial read every 50 ms and says in its status
whether it is behind. Clients avoid it unless most are, since the cause is then load. That rule sent every read to two followers that were seconds
behind, and none to the leader, which would explain 98% of lookups unanswered [on a fleet](../measuring/fleet.md#overload-no-longer-causes-elections). A replica now also says
if it is *stuck*, with no trial read answered within a second, and is then avoided unless all are. Reading from the leader whenever no follower is prompt was the
simpler rule, but would move every lookup onto the heartbeats' cores at the first slow moment. Neither was measured under that overload.

## Overload fed itself

The first `tenfold` runs fell from 2 million acknowledgements a second to 5,000 once the leader
began to refuse. Three causes, all in retrying:

| Cause | Cost | Fix |
|---|---|---|
| Each refused message copied the store's whole backlog, and rebuilt the map that coalesces it | 37 to 43% of the stores' CPU | Failed messages wait as they are; coalescing runs only when half as many reports again have come |
| The leader decoded a message before refusing it | 22% of its CPU | It refuses first |
| Overload backed off like a failover, to at most 40 ms | Reading and refusing took a third of the leader's CPU, from 6,000 stores | 100 ms, doubling to 1 s |

The first of these fixes had a bug that dropped a retried message's reports unanswered: a list was
shifted in the same assignment that read its first element. The flood test written for that fix
hung, and the commit was pushed before its result had been read. The next commit mended it.

## Readers starved the log

At 2 million looked-up keys a second, followers fell behind by 80 ms each second while using under
three of their eight cores. The guess was that lookups were too slow. They were (2.3 µs a key, nearly
all cache misses), but the fall was the lock: when the writer releases Go's `RWMutex`, every waiting
reader is admitted, and the next entry waits until all hundred have been scheduled and finished. A
follower thus applied one entry for each turn of all its readers, and entries came faster than that.

Now at most six readers hold or await the lock, and a batch descends the tree level by level so that
its cache misses overlap: 1,434 ns for one key, 875 ns a key for fifty (`BenchmarkMap/Locate`).

## A lookup waited for two barriers

A connection first read a frame, waited for the barrier, answered, and only then read on. That is the
fewest wake-ups, but a lookup that arrives just after another waits for that one's round and then its
own. On loopback a round is about a millisecond. On separate machines it is two round trips between
replicas, and lookup p50 was 6.7 ms. Small lookups now join the barrier's next round, and one
goroutine answers the whole round while the connections go on reading. Large ones, and those of a
client with 64 under way, are still answered by their connection, which shares one write among them.

## Timestamps go through the log

PD hands out timestamps from memory, inside a window that it saves ahead, which needs a lease on a
clock. Here each batch is a command in the log. It rides in an entry that heartbeats were going to
sync anyway, costs one commit, and cannot go back under any clock. Nothing else was built.

## Pacing remembered too much

[fleet.md](../measuring/fleet.md) explains why a `Reporter` spaces its messages while answers are slow. On one
machine that made `rated-ticked` fail three times out of three, with a heartbeat p99 of 87 ms in the
first window and 2 to 7 ms in the rest: the estimate still held the slow answers of the first load
of the map. It is now dropped after half a second without a sample, or at an answer within 3 ms.

## Rounds of large lookups

In `routers`' batches a follower answered each round's thousand keys on one goroutine, in 1.6 ms, and copied
each request to the heap, which meant a 13 ms collection every 1.5 s. A round now takes one goroutine for each 128
keys, and keeps the keys in its own reused buffer. By itself that changed nothing that could be measured (p99 12 to 14 ms
before and after); the larger cause was [the simulator's checking](../simulator/simulator-lateness.md#on-a-quiet-machine).

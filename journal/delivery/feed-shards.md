# Shards, leases and relays

Demand and warm keys have since been replaced: see [feed-standby.md](feed-standby.md).

Figures are from 18 cores of a shared machine, over loopback, unless stated.

## The problem

At 8bd4cbb the oldest feed server captured every key and resolved every subscriber's range, and the others
copied its log. So the cluster's write rate was one machine's, nobody took over from a server that still
answered, and a successor had one timestamp to start from: 1.5 GB of replay where 1 MB was owed.

Sharding by key removes that, but every store has regions in every shard. Each of N servers then needs every
store's ticks, and a store sends N packets where it sent one.

## Relays against plain sharding

In plain sharding every server connects to every store (`experiments/feedshards/plain.patch`). With relays each store is
connected to one. `experiments/feedshards/run`: 600 stores, 8 servers, 20,000 writes a second, 2,000 narrow subscriptions, and one
server killed. Two runs each at 06d02cc, before servers kept spare keys warm. Write calls stand for packets, and the stores' include heartbeats and disks.

| | Relays (ship) | Plain |
|---|---|---|
| Store hosts' writes a second | 30,171; 30,569 | 171,643; 170,694 |
| Store hosts' cores | 2.70; 2.59 | 5.06; 4.77 |
| Feed servers' writes a second | 26,191; 26,194 | 11,804; 11,577 |
| Feed servers' cores, in all | 4.36; 4.05 | 5.88; 5.45 |
| Delivery p99 in the worst window, ms | 65; 76 | 58; 49 |
| Resolved lag p99 in the worst window, ms | 240; 307 | 226; 217 |
| Lag p99 in the second of the kill, ms | 403; 541 | 498; 451 |

Both plain runs were void, because the loaded store hosts were 10 ms late. Relays take a third of the packets and two thirds of the
CPU, and the stores' share does not grow with servers. They cost some lag: their worst windows came with the change of shards after
the kill. Stores that filter by key were not built; they would save bytes, but a packet for each tick and server would remain.

With three servers and 5,000 writes a second (`bench/feeds`), lag p99 in the second of the fault was 170 and 151 ms for a kill, 1,065 and
1,122 for a freeze, and 618 and 565 for a server cut off from the stores. It was under 240 ms from 2 s after.

## What failed: relays made overload last

At 1.2 million writes a second on 8 separate machines, the first change of shards stopped every feed for good. Three things in the relays fed it.

- A server hedged when it had not *applied* a store's batch for half a second. Its own backlog therefore opened second and third
  streams for every store, and each switch cancelled the scans under way. Now only a relay says that a store is silent, and a link counts only time spent waiting.
- A scan could overtake the new filter, and the batches that followed lacked its keys, so the stream started again. A scan now waits for the filter.
- Catching up reads a store's whole stream, eight times what one server needs, and all stores did it at once. Now eight do.

After that the same run missed only at the change of shards, with a lag of 1.2 s for 2 s.

## What failed: capturing only what is needed

The first wide subscriber on `rated` made each server attach the other million regions, and waited about 13 s. So servers now capture
everything until spare keys cost 25,000 changes a second. They shed by their own sample, since a report through the metadata service takes
seconds and a surge reaches every server whole meanwhile. They take back by the holder's reported rate, which needs no trial.

`experiments/feedshards/uneven.json` puts 180,000 of 200,000 writes a second in a twentieth of the keys. The eight servers ended up with 0.50 to 0.66
cores each. Lag p99 in the worst second was 676 ms before warm keys and stepwise moves, and 268 after (one run each, both void at a lateness of 5 to 7 ms).

Warm keys cost the run at a million writes a second on 8 machines its first 3 s ([feed-scaling.md](../measuring/feed-scaling.md)), since each server took
the whole surge until it had shed. Three or more servers now stay warm only on maps of 500,000 regions or more, where attaching is slow.
That run has 240,000 and was not repeated. On larger maps the cost remains.

**`firehose` still failed with warm keys** at 5574678: resolved timestamps stopped as the load began, and 1 GiB was read again as history. That run was void, on a machine
with a load average of 140. Its wide subscribers make both servers capture all 200,000 writes a second. In a second run, at 4a2406a, the servers used 1.4 cores each, and moved
regions were still in transit after 25 s. The cause was not found.

## A peer that is behind

The first design rewound a store's shared stream for a server that was behind. One slow server would then have
delayed all the others, again and again, so it was not built. A live stream now waits for nobody. A peer whose queue is
full is taken off it, reads the store's ring on a connection of its own, and joins again when it has caught up.
The same path serves failover, so there is only one to test.

A silent store is hedged through the next relay and not given up. With a timeout, a path slower than the
timeout would never have got through. Hedging also gives the way back: a better relay takes a store over by delivering.
A relay whose link is [slow](../bugs/KB16.md) is ranked last, and is left in the same way.

## Placing shards

- **One range a server, not many small ones.** Small shards would move fewer keys when a server comes or goes, but
  they fragment, and more narrow subscriptions straddle two servers. Only one range was built. Its cost is that every
  boundary moves when a server does.
- **The planner is outside the state machine.** Load reports never enter the log, and the policy can change without a
  cluster version. The log has a renewal for each server every 0.75 s. With 64 shards that each list 64 lagging ranges
  and 32 KiB of keys, a renewal applies in 0.11 ms, a tick in 0.005 and a new plan in 2.2 (`BenchmarkHeaviestShardCommands`).
- **A plan must win on load that it has not seen.** For inserts in key order, the last second always says that a
  split would help, and the next never does. A threshold cannot tell that from real skew, and a backoff only slows the
  flapping. Trying the plan on the next two seconds rejects it: `TestInsertsInKeyOrderMoveNothing`.
- **Subscribers follow only once the holder has caught up.** As first landed, they moved as soon as the table changed, and
  would have waited for the new holder's attach.

## Progress and retention

A dead store has thousands of scattered regions. A bounded list of ranges that covered them all would cover most of
the shard, and a successor would replay it from the store's death. So progress has two numbers. Retention waits for the
lowest point of all. A successor starts the 64 slowest ranges from their own points, and the rest with the healthy keys. That is safe because
the log says what it holds, and a subscriber reads any difference as history. The successor goes on reporting the
inherited point for a key until a store speaks for it; without that, a failover would release retention.

Retention is not `min(now - window, progress)`. It would then jump the moment that the holder caught up, ahead of other
servers and of subscribers that had waited just as long. It is the progress of one window ago, in uptime, which needed only a different
sample in the timeline that was there. A range past the cap is left out altogether, since waiting for it keeps history for nobody.

## Left as it is

- A server that reaches its subscribers and some stores, but no other server, does not give way. It cannot tell its own trouble from a
  dead store, and two servers that both gave way would serve nobody.
- Each relay reads every event's key once for each peer, so that part of its work does not fall as servers are added.
- Keys that no store owns hold retention up to the cap.

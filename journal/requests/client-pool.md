# One pool, one retry policy, and the pace

**What ships:** `sdk/internal/topology`, a pure state machine that chooses the leader, the reader and their gateways, and one `Retry` for frames, reports
and gRPC. It replaces what [client-and-reads.md](client-and-reads.md) and [gateways.md](gateways.md) describe of the client. The runs are in
[short-of-cores.md](../measuring/short-of-cores.md).

## The problem

The client had five retry loops. It gave up a read after 80 to 250 ms and sent it again while the replica still had it, a third of the time to the leader.
In a stall every client probed every replica up to 100 times a second. An idle one kept five connections.

## Decisions

| Question | Chosen | Not chosen, and why |
|---|---|---|
| How is topology pushed? | A status request names the digest that it has, and is answered when that changes | A new kind of frame. Older replicas ignore the body and answer at once, so the same code polls them, with the backoff that it needs anyway |
| Frozen, or only slow? | After 80 ms of quiet, one ping on the same connection. It goes all the way through a gateway | Probing everyone. The followers say by themselves when they have a new leader |
| Where does excess wait? | In the client, behind a window of 64 KiB | In socket buffers, where nothing can be dropped |
| For how long? | Short reads for a second, and then `ErrOverloaded` | Until their deadline: a surge of 10 s kept the followers full for 10 more. Newest first: a client with 5,000 callers in a loop would starve its oldest |
| When does the leader take reads? | When no follower can answer, or all have been silent for a second | Whenever fewer than two followers are left, as before. If the followers are really silent, the leader cannot confirm a read either |
| What does an idle client keep? | One watch, on its reader. gRPC connections close after 3 s | Nothing: it would lose a cluster whose members were all replaced. Calls over frames instead of gRPC: older replicas could not take them |

## Wrong guesses

| Guess | What happened | Now |
|---|---|---|
| Clients should leave a follower as soon as it says that it is behind | Short of cores, both said so by turns, several times a second. Every client followed: 3,302 moves in 8 s, and 56% of `routers` late or unanswered | A client keeps its follower until that has been behind for a second. It still never moves *to* one that is |
| A move should start again with room for one call | At a round trip of 100 ms that took half a second, by when the next move came | A move costs ten successes for each call, and patience doubles until they are paid |
| A window makes a backlog cheaper | Only once it is full, which at 300 lookups a second takes a second | With four reads unanswered and 5 ms of quiet, later ones wait to share a write. Over a long link this can add up to a round trip |
| A stall is not overload, so it should stop the shedding | An overloaded follower answers each client every 100 ms, so nothing was ever shed | Only half a second of quiet does |
| Failed messages of reports can wait in the lane like any call | They could not be coalesced there, and filled `MaxPending` | The lane hands them back |
| One clock for a lane's connections is enough | Answers from the new replica hid calls left on a frozen one. The [independent check](../checking/independent-check.md) found it | The oldest call's connection is judged |

## The pace

A heartbeat's wait was a fixed 6 ms, and most of `rated`'s p99. The leader now states it, in a frame that older clients ignore, from the share of its cores that
writing answers takes. The old pacer, which took any slow commit for congestion, is gone. A store instead keeps at most two short messages unanswered.

My first measure began when an entry was applied, and so included the wait for a goroutine to start. That does not fall with fewer messages, and on a busy machine it
drove the pace to its slowest. Then, on a machine that `rated` nearly fills (12 s each, all void, 4 to 6 ms late):

| Pace | Heartbeat p50; p99, ms | Replicas' cores | Store hosts' cores |
|---|---|---|---|
| 3 ms | 7.9; 20.1 | 8.0 | 9.3 |
| 6 ms | 8.6; 20.9 | 7.6 | 8.7 |
| By a share of 0.15, which reached 10 ms | 10.8; 23.7 | 7.2 | 8.2 |

So the quickest pace costs 5 to 7% more than the old one, and the slowest gives back as much: far less than the messages' count suggests, because threads are
woken about as often either way. The share is now 0.2. It cannot see a network that is short of packets: [fleet.md](../measuring/fleet.md) has what that costs.

# Gateways

**What ships: `quarry gateway`, optional, and found by clients themselves.** On a network capped at 40,000 packets a second it takes `rated`
from a p99 of 73 to 83 ms to 14 to 18. On a fleet, one on each client's machine gave 12 ms against 207 without. On machines of their own they
lost their one run on a fleet. With [600 machines](../measuring/fleet.md#600-machines-with-the-clients-pool) they take a p99 of 400 to 550 ms to between 35 and 50 at best, and no run has passed.

## The problem

On [600 machines](../measuring/fleet.md) the leader used 1.3 of its 8 cores while `rated` missed by a factor of ten. Its machine took in about 40,000
packets a second, and `rated` is 70,000 messages. Each follower had 25,000 lookups. A longer `MaxDelay` gained nothing, and gathering by the
followers a third, because it moves the packets to machines that are full too. The replicas' packets had to stop growing with the clients.

## Options

Machine time was nearly spent, so I first made the problem on one machine. `bench/narrow` puts each replica and gateway in a network
namespace behind a link that passes 40,000 packets a second. Without gateways its median is 32 ms; the fleet's was 37.

    LOADS=8 bench/narrow 40000 0 rated --duration 20      # then "followers", and 6

Three alternating runs of each, at ac3ebb3 on machine C of [runs.md](../measuring/runs.md). Times are in ms, and a star marks a void run.

| Design | Heartbeat p50 | p99 | Lookup p99 | Packets into the leader; a follower | Busiest replica's cores |
|---|---|---|---|---|---|
| Direct | 32, 32, 32 | 74, 73, 83 | 57, 58, 64 | 828,000 (the cap); up to 795,000 | 2.3, 2.2, 2.2 |
| A gateway beside each follower | 38, 39, 39 | 68\*, 69, 68 | 62, 67, 63 | 207,000 to 235,000; 826,000 (the cap) | 1.3, 1.3, 1.3 |
| Six gateways of their own | 7.5, 6.8, 6.8 | 18\*, 14\*, 15\* | 17, 12, 13 | 368,000 to 393,000; up to 331,000 | 1.5, 1.5, 1.5 |

The last three were void because the simulator was 2.9 to 5.6 ms late, with six more processes on the machine; its lateness is inside their figures.
A gateway used a core for 20,000 messages a second there, 60% of it in system calls. Kept to two threads it used 0.8 and did as well (15.6 ms); kept to
one it used 0.7, and p99 was 25 ms. Both were single void runs.

Then on 22 to 29 machines ([runs 37 to 52](../measuring/fleet.md#a-third-visit)), on a day when the leader's machine could take 100,000 packets a second:

| Work | Design | Heartbeat p50 | p99, median window | Worst window | Lookups, worst window |
|---|---|---|---|---|---|
| `rated` | Direct | 10.9 | 21 | 207 | 43 |
| | Seven gateways on machines of their own | 10.7 | 35 | 487 | 157 |
| | A gateway on each client's machine, 60 s | 7.5 | 11.8 | 12.4 | 11.6 |
| Half of `tenfold`, 30 s | Direct | 11.1 | 48 | 76\* | 105 |
| | A gateway on each client's machine | 4.9 | 11.5 | 46 | 17 |

Each is one run, and the machines' roles differed between them. The worst windows are mostly [links that froze](../measuring/fleet.md#links-freeze), so the median
window says more. The seven gateways cut the leader's packets from 100,000 a second to 20,000, and used 0.3 of a core and up to 80 MiB each. But
each of their machines lost a quarter of a core to its host throughout, while the replicas' lost none. That is the only cause that I saw for their 35 ms.

So gateways stay optional. They pay where the replicas' network is the limit, and cost a hop where it is not.

## The design

- **Frames, not reports.** A gateway forwards each frame unchanged to the replica that the client named, and returns that replica's answer. It
  has no state, does not retry and does not know who leads, so no promise rests on it. Merging reports would have saved nine bytes a frame, and needed
  verdicts to be split again. The earlier patch for followers chose the leader itself, and did not survive an election.
- **Each replica lists the gateways that reach it**, from announcements on the very connection that carries requests. A registry in the log, as for feed
  servers, would keep listing a gateway that is cut off from one replica. Clients that probed gateways themselves would multiply the packets at the worst moment.
- **Silence is counted in the replica's own ticks.** By the clock, a replica that was frozen for 0.3 s would find every gateway gone, and call all clients to itself.
- **A silent gateway stays listed for 5 s.** At first it was 250 ms, and on 600 machines telling every client of the change cost far more than the freeze.
- **One write a millisecond**, or fewer on a crowded network.
- **Only what a replica answers out of order** shares the connection. One scan would hold up everyone's heartbeats.

## The pace follows round trips

A gateway first set its pace as the leader does, by the time spent writing answers. On [600 machines](../measuring/fleet.md#bottlenecks-in-the-order-met) that stayed at 3 ms while the network was full, since a write returns long before its packet has left.

| Design, with 24 gateways | Heartbeat p50; p99 | Lookup p99 | |
|---|---|---|---|
| By the time spent writing, and a gap of 1 ms | 20; 213 | 225 | On the full map, with a replica's machine that was losing time |
| A fixed gap of 3 ms, and pace of 5 | 15; 34 | 43 | Every network would pay it |
| By round trips, and a gap of a third of the pace | 19; 38 | 37 | Chosen. It settled between 4 and 10 ms |

Each is one run. A gateway already announces itself to each replica twenty times a second, through both machines' queues and no disk. An announcement that takes longer than the shortest by more than the pace slows
the pace by 1 ms, and twenty that do not quicken it as much. It goes by the late ones because the probe's median hardly moved when its p99 had tripled. No other share or threshold was tried.

The announcement also carries the pace, so `quarry status` can ask for more gateways without reaching any. That advice has two limits. The gateway cannot tell its own machine's queue from the replica's, where
more gateways do harm. And with no gateway at all, nothing sees the network. It is also late: in the runs where the pace passed 6 ms, heartbeats were already past 20.

## Wrong guesses

| Guess | Outcome |
|---|---|
| A gateway that cannot reach a replica can refuse, like any server | The client takes that for the replica's own refusal, and comes back for ever. It now hangs up, and is shunned only if the replica answers the next probe |
| A failed gateway can simply be tried again after a doubling pause | Behind a firewall a client toured eight gateways for 54 s. The [independent check](../checking/independent-check.md) found it (finding 8). Trials are now off the requests' path |
| Gateways need machines of their own | One on each client's machine, all at one loopback address, needed no new code and did best. It cannot help machines with one store each |
| On the fleet, seven gateways would give `rated` a p50 of 10 ms, and 20 to 30 at p99 | 10.7, but 32 to 38 in the quiet windows |
| With gateways the followers' applying is `tenfold`'s next limit | Lookups held at 17 ms. The simulator's store hosts gave out first |
| With gateways two followers answer 300,000 single lookups a second at 10 to 15 ms | They answered all, at 30 ms, from load machines that were late themselves |

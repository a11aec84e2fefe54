# No turns on a roomy network

**What ships:** a message follows an unanswered one after a gap that grows with the queues on its way (`sdk/internal/transport/pace`). A gateway's gap grows with the number of gateways.
It replaces [one message unanswered at every hop](sending.md), which is still what happens on a full network. The runs are in [hop-by-hop.md](../measuring/hop-by-hop.md) and [fleet-speed-v9.md](../measuring/fleet-speed-v9.md).
**On one machine with added distance the waits are shorter. On real machines the turns are, but stolen time hid any gain in the whole.**

## The problem

With gateways on separate machines a heartbeat took 9.7 ms, and 24 at p99, where the leader and two round trips explain 6. Stamps at every hop showed two turns.

| Turn | Who waits | For how long |
|---|---|---|
| In the gateway, for the answer to its last message | Every heartbeat of `rated-ticked`. In `rated` 16 requests soon fill a message | Half of a trip to the leader: 2 ms |
| In the store, for the answer to its last message | Every heartbeat of `rated`. In `rated-ticked` the one tick in twenty that follows a late report, and so the p99 | Up to a whole trip: 4 to 5 ms typically, and 6 to 11 at p99 |

**The limit** is the round trips and the leader: three round trips and a sync through a gateway, and two without. A store with no tick also gathers for 3 ms.

## Stores and routers

A client's next message leaves with the last one's answer, or after a third of the distance and twice the time that its messages lose in queues, whichever is first. So it never leaves later than it used to.

| Part | Why |
|---|---|
| The distance is the quickest round trip, up to 5 ms | A sender that connects to a full network takes the queue for distance. In the model below, that made the longest wait 1.3 to 6.7 times what it had been. With the cap it is the same |
| A third of the distance | Without it the rate has no bound as the queue empties, and a crowd swings. At a quarter of a link's capacity the longest wait was 9.9 ms, against 5.8 with it and 8.2 before |
| A silence counts as a round trip | A stalled server gets a few more messages from each sender, and then none |
| Two messages may go with no gap | That is all a store with a tick needs, on any network |
| An early message has no region of an unanswered one | The first may be asked for again, or sent again on another way. The guards of [JM3](../bugs/JM3.md) apply as well. So no order is left to chance |

Servers need no change, so any mix of releases works.

The model is `pace_test.go`: 100 senders that always have work, 4 ms from a link that passes a message from each in the time given. Figures are the longest wait in ms, from due to answered.

| Rule | 1 ms | 2 | 3 | 4 | 5 | 10 | 20 | 100 |
|---|---|---|---|---|---|---|---|---|
| Wait for the answer | 8.2 | 8.2 | 8.2 | 8.3 | 10 | 20 | 40 | 200 |
| Twice the queue, my first rule | 9.9 | 10.7 | 12.6 | 13.4 | 16.7 | 30 | 55 | 1,334 |
| That, and at least half a round trip | 6.3 | 6.6 | 11.8 | 13.5 | 16.7 | 30 | 56 | 375 |
| A third of the distance and twice the queue | 5.8 | 7.5 | 9.2 | 11.3 | 16 | 26 | 50 | 338 |
| **That, with the distance capped** | 5.8 | 7.5 | 9.2 | 11.3 | 16 | 20 | 40 | 200 |

**The cost** is in the middle. Where waiting for answers just fills a link, the longest wait is up to 1.6 times as long, though it stays under 20 ms. No rule that I tried avoided that: a sender only learns of a queue by making one.

## Gateways

A gateway's next message leaves with the last one's answer, or after 0.25 ms for each gateway that the replica lists. So four wait for 1 ms at most, and 24 for their answers, which was best on 600 machines.
Together they send a replica 4,000 messages a second before any waits for an answer, about what `rated` already made them send. Gateways that share a loopback address cannot be counted, and wait for their answers.

| Rule | A typical heartbeat's wait in the gateway: `rated-ticked` on the fleet, ms | |
|---|---|---|
| Wait for the answer | 2.1 | |
| The clients' rule, on the round trips of its pings | 1.3 | **My wrong guess.** It took jitter for a queue. It was c3950789's |
| 0.25 ms, however many there are | 0.2 | With 48 gateways that would be more packets than there are stores' messages |
| **0.25 ms for each gateway** | 0.5, 0.5, 0.6 | |

## Less waiting than that gains nothing

| [Variant](../../experiments/README.md#requests) | Result |
|---|---|
| `half`: a gap of half a round trip, whatever the queues | On the fleet, `rated` waited 3.4 ms less in the store, and 3.9 more on the wires. The gateways had 60% more packets |
| `free`: no turn anywhere | The floor probe with that rule, `rated` and no relays, had 82 ms and 310 at p99, against 21 and 42 when it waited for answers |
| `thrifty`: only quiet clients and gateways go early | The same as what ships, in the one rehearsal of `rated` |

So **`rated` through four gateways still waits for answers,** since its round trips are over 10 ms. It is short of packets, and a turn is the cheapest place to wait.

## Going round the gateway: built, and not shipped

A store with a tick sends about 17 messages a second, of which a gateway spares the leader half, and it pays a hop each way. A race cannot choose here: both ways end in the leader's queue, so the direct one wins even while it fills that.

[The patch](../../experiments/turns/round-the-gateway.patch) has the leader share 16,000 direct messages a second among the stores. One takes its share if that covers all its messages and its gateway is 0.5 ms away.
It goes back if that is no quicker than before, or fails, and stays for longer each time.

| `rated-ticked` with four gateways: median and p99, ms | Through them | Round them |
|---|---|---|
| The fleet | 10.9; 35 | 6.3; 22 |
| One machine, roomy links | 10; 17.5 | 4.6; 9.5 |
| One machine, 30,000 packets a second | No clean run. The leader takes about 11,000 | 6.6; **80**, and 126 in the worst window |

Each is one run, and the last two rows are from different machines and hours. In the last, 56 of the slow heartbeats' 85 ms were in the leader's link, with the followers' answers.

**Wrong guess:** that 16,000 messages are half of what the narrowest fleet passes. Each quiet store's answer draws a delayed ACK, so the leader's packets went from 13,000 a second to 33,000 on the fleet.
A crowd that fills the link learns of it only two seconds later, and tries again. That spoils the very network for which `quarry status` asks for gateways, to gain on one for which it does not.
So the choice stays with whoever runs them. To choose safely, a client would need to know the size of the leader's link without filling it. A short train of packets from a gateway might tell; that was not tried.

## A store's heartbeats behind its own long split

They still wait for its answer. Four places hold them: the Reporter's credit, the connection, the gateway's order, and the store's account in the leader's fair queue, which a long split leaves 39 ms in debt.
Opening all four would let heartbeats overtake their store's announcements, which nothing allows today. It would gain a part of the split's own time, which [is now about 15 ms](../map/long-splits.md) for the longest. That was not built.

## One tenant and a gateway

A gateway gave turns by connection, and counted what a replica owed it without asking for whom. So a tenant with many connections had as many turns, could fill the link that is kept for light clients, and with 16,384 lookups,
pings or timestamps could have all others refused, stores too. A model found that by reading. Turns now go by a certificate's holder, and the two pools follow `fairshare`, as the replicas' do.
The three tests are in `internal/gateway/tenants_test.go`. Unread answers are still counted by connection: the one with most is closed, and its client goes to a replica.

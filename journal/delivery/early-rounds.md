# Early rounds for few subscribers

## The problem

With 300 subscribers and 1,000 writes a second, delivery took 38 ms at p99 on idle cores. A change waited for its store's flush of 20 ms, then for its relay's beat, and then for the round.
Those waits share packets and wake-ups among thousands of subscribers, and save little for a few.

## Options

| Option | Result |
|---|---|
| A flush of 2 ms, a beat of 1 and rounds of 4, always | A prototype had 9 ms for 300. With 3,000 it filled the cores, and delivered in 134 to 494 ms. An idle server would poll 1,000 times a second |
| Rounds of 30 ms for 3,000, within the same budget | Not built. The prototype took twice the cores of servers and subscribers, and two and a half times the packets, which are what a fleet lacks |
| **The beat stays, and a change starts an early round if a budget allows** | Ships. An idle server does nothing more, and a crowd is served as before |

A round takes about 10 µs for each sender, so half a core pays for one every 3 ms with 150 senders. Past 250 on any one server, or 64 changes between two rounds, there are none. Relays follow the same rule, by the counts that the replicas list.
A store sends each event at once until it is ten ahead of 100 a second. In one run 6 of 9,302 writes waited.

## Results

Three runs each of 10 s, alternating with e305841f on 32 cores, with one replica, two feed servers and 300 subscribers to every key.

| | e305841f | Now |
|---|---|---|
| Delivery p99, ms | 38.7, 37.6, 38.4 | 21.9, 41.2, 21.2 |
| Feed servers' cores | 1.39, 1.31, 1.31 | 3.04, 3.05, 2.52 |
| Subscribers' cores | 0.79, 0.76, 0.75 | 1.84, 1.69, 1.59 |
| Heartbeat p99, ms | 3.2, 2.9, 2.9 | 3.1, 27.8, 2.6 |

The second run was void, with the simulator 9 ms late on a busy host. The three changes were not timed apart.

**The aim of 10 ms is missed, and so is that of 40 ms for 3,000, who still wait 95.** The budget also undercounts: each server took 0.6 to 0.9 of a core more.
Early rounds begin up to 3 s after the first subscribers come, since their count goes through the replicas. That may be all of the p99 of so short a run, but it was not shown.

## A budget in place of a threshold

The 21 ms were the first two seconds: from then on the same runs had 7 to 11. And a crowd had no early rounds at all. So the threshold went, with the counts from the replicas that it needed.

- A server spends up to 0.6 of a core on rounds, less 3 µs for each change that it captures. That is one every 28 ms for 1,500 senders. It makes fewer when its timers wait for a core.
- Senders are in eight groups that take turns, each just after a seal. An early round takes the place of the next usual one.
- A relay passes on anything but a tick at once, and at most every half millisecond for each peer. It needs to know nothing of subscribers.
- What comes from another server for a proxy starts a round too.

[`few.json` and `many.json`](../../experiments/delivery), for 8 s on 32 cores, in turn with the build above, on seeds 7701 to 7703. The second pair had 13 to 34 core-seconds stolen, and one of its runs was void.
They were not repeated after three later changes: seals 2 ms apart in place of 1, fewer rounds on full cores, and the budget of packets.

| | Before | After |
|---|---|---|
| 300 subscribers: delivery p99, ms | 19.8; 23.0; 23.2 | 7.6; 9.3; 8.6 |
| Feed servers' cores | 2.8; 3.2; 3.0 | 3.2; 3.1; 2.9 |
| 3,000 subscribers: delivery p99, ms | 104; 97; 88 | 33.5; 37.9; 36.4 |
| Feed servers' cores | 2.6; 2.7; 2.5 | 5.2; 5.2; 4.7 |
| Subscribers' cores | 2.1; 2.4; 2.1 | 4.8; 4.7; 4.3 |
| Heartbeat p99, ms | 3.0; 10.2; 3.6 | 4.3; 5.9; 2.7 |

**It costs twice the cores, and the budget undercounts by half:** a round takes about 20 µs a sender, where a bare socket takes 8 to 13. The limit for 3,000 is the round itself, 28 ms. Writers that sweep many sockets would save about 30%, and were not built.

### Packets

A budget for each server was wrong. On a fleet, eight servers with 375 senders each made a round every 7 ms. Each sent 40,000 packets a second, where it had sent 10,000 to 18,000, and the network gave way.
So all servers together now send one packet every 9 µs at most, each reckoning that the others have as many senders as itself. With two servers that changes nothing.
The fleet then had a delivery p99 of 153 ms under `rated`, against 20,316 without this rule and 913 before rounds had a budget, in single void runs.

## With the budget of packets

For 12 s on 32 quiet cores, in turn with v0.7.0's servers, on seeds 8801 to 8803. None was void, and under 0.9 core-seconds were stolen from each. The build was 9f7c4116, before [subscribers yielded to a queue](yielding-to-a-queue.md).

| | v0.7.0 | Now |
|---|---|---|
| 300 subscribers: delivery p99, ms | 29.8; 29.8; 32.6 | 7.8; 7.5; 7.5 |
| Feed servers' cores | 1.5; 1.5; 1.7 | 2.8; 3.1; 2.8 |
| 3,000 subscribers: delivery p99, ms | 86.0; 87.6; 85.5 | 31.4; 31.1; 31.2 |
| Feed servers' cores | 2.3; 2.5; 2.4 | 4.1; 4.2; 4.3 |

## Only for those that have changes

An early round woke every sender. One with narrow ranges usually had nothing, but its resolved timestamp had risen, so it wrote that. In one profile a server made 25,000 writes a second for 5,000 changes, and the subscribers paid as much again to read them.
The round's starter now looks for each sender's ranges in the blocks since its group's last round, and wakes only those that have some. A sender with a proxy, or with over 16 subscriptions, is always woken.

This is `bench/badday/hot-writes.json` for 8 s on 32 quiet cores, in turn, with seeds 91411 to 91413. All runs were void, since the load fills the machine. The second build also has the other changes to feeds of its day, of which only [the second tick](../capture/resolved-lag.md) acts here.

| | c41831a5 | Now |
|---|---|---|
| Feed servers' cores | 5.0; 5.0; 5.1 | 4.5; 4.5; 4.4 |
| Routers' and subscribers' cores | 10.8; 10.6; 10.5 | 9.7; 9.7; 9.7 |
| Heartbeat p99, ms | 25; 26; 54 | 16; 15; 27 |
| Narrow subscribers' delivery p99, ms | 111; 332; 189 | 100; 131; 137 |
| Core-seconds stolen | 0.2; 0.1; 8.1 | 0.2; 0.1; 0.3 |

**It costs** an idle subscriber in a crowd up to 45 ms of resolved lag, since that now comes with the usual round, as in v0.7.0.

**It does nothing for `rated`,** where every subscriber is sent every change. In a profile of one server with 1,500 of them, on four shared cores:

| Of the server's time | |
|---|---|
| Writing to sockets, which on loopback includes receiving | 40% |
| Waking the sender and choosing among its channels, of which a third was for the lock of the one that its group shared. Each now has its own | 12% |
| Reading the log, half of it for the lock | 11% |
| Asking TCP about the path | 5% |

So the 4.2 cores are the price of 107,000 messages a second, where v0.7.0 sent 40,000 and delivered in 86 ms. At best a quarter of it could go, and only longer rounds would save more.
They were left as they are: under `rated`, heartbeats are no later than with v0.7.0's servers, and a server whose timers are late already makes fewer.

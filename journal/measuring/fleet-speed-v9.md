# Heartbeats on separate machines

## The questions

These were written before the machines were borrowed.

| Question | Why one machine cannot answer it |
|---|---|
| Where does a heartbeat's time go between store, gateway and leader, before and after the changes to how they take turns? | Loopback has no distance, and a packet costs it almost nothing |
| Does `rated-ticked` hold 20 ms, with gateways and without, and is it within 1.3 times the floor? How does it compare with v0.8.0, in turn on the same machines? | The same. No run at this size has passed there |
| Do more messages in flight cost more in packets than they save in waiting? | Only a real network charges for them |
| Do feeds resume with the takeover when keys are long? | On 32 cores the simulator's own takeovers are late |

The fleet is the one on which the miss was measured: 32 machines with 192 cores. A smaller one cannot carry the rated load with room.

## The answers

| Question | Answer |
|---|---|
| Where does the time go? | A typical heartbeat of `rated-ticked` spent 2.1 of its 10.2 ms waiting in its gateway, and now spends 0.5. The rest is four crossings and the leader. **At p99 the turns were 5 ms of 30,** and most of the rest was on store hosts that had no core |
| Does `rated-ticked` hold 20 ms? | **Not shown.** One void run without gateways had 19.7, and so did v0.8.0 after it. With gateways the best of any build was 22, and of today's 47 |
| Within 1.3 times the floor? | It cannot be told. The floor with relays was 63 before the runs and 30 after, and today's build had 44 to 80. Without them it was 33 and 40, against 18 to 45 |
| Against v0.8.0? | **No difference is shown.** With gateways the three pairs' p99s were 72 against 37, 44 against 86, and 80 against 41. Without, they were 18 against 19, 45 against 63, and 24 against 36. A run's figure depends on which machines lost their cores |
| Do more messages cost more than they save? | In `rated`, yes: `half` and `free` moved the wait from the store into the wires. In `rated-ticked` the two may be even: the gateway's turn fell by 1.6 ms, and the crossings of the quickest run since took 0.4 more |
| Do feeds resume with the takeover when keys are long? | In one run at 963bab32 the lag was 7.0 s, and the last takeover came at 6.8 |

The machines were shared virtual ones, held for 39 minutes, or 126 core-hours. Four that had lost up to 70% of their time were replaced before seed 9804, and the fleet still grew noisier.
**Every run was void,** since the simulator was over 2 ms late. None of `rated` or `rated-ticked` lost a report or gave a wrong answer.

    quarry sim run WORKLOAD --duration 20 --fleet ... --store-hosts 12 --gateways 4 --feed-servers 6 --load-workers 6

*Before* waits for the last answer at every hop, and has [the stamps](hop-by-hop.md). *Early* adds c3950789, and *Now* the gateways' [present rule](../requests/no-turns.md). The others are [experiments](../../experiments/README.md#requests).
v0.8.0 ran under its own simulator, in which a host's stores all share one gateway.

## Hop by hop

Figures are a typical heartbeat's and one at the p99, in ms. Each column is one run. In a third of today's build, with gateways that lost up to half of their time, the turn there was 0.6 and the whole 20.8.

| | `rated-ticked`: before | Now | Now, again | No gateways: early | `rated`: before | Now |
|---|---|---|---|---|---|---|
| The store is late | 0.1; 3.3 | 0.1; 15.7 | 0.2; 2.9 | 0.1; 2.3 | 0.4; 9.8 | 0.3; 16.8 |
| Gathering |  |  |  |  | 1.3; 6.3 | 1.2; 7.1 |
| **The store's turn** | 0.0; 2.6 | 0.0; 6.7 | 0.0; 2.1 | 0.0; 0.2 | 4.9; 17.8 | 4.5; 16.2 |
| To the gateway | 1.2; 4.5 | 1.6; 12.1 | 2.2; 10.9 |  | 2.0; 6.6 | 1.9; 6.0 |
| **The gateway's turn** | 2.1; 2.0 | 0.5; 0.6 | 0.5; 0.7 |  | 0.5; 0.7 | 0.3; 0.3 |
| To the leader | 1.1; 1.4 | 1.0; 1.4 | 1.2; 2.8 | 1.1; 3.6 | 1.1; 1.7 | 1.0; 1.1 |
| In the leader | 3.1; 3.6 | 3.4; 3.4 | 3.9; 3.9 | 3.8; 4.4 | 3.4; 3.6 | 3.8; 4.0 |
| From the leader | 1.1; 1.3 | 1.2; 2.4 | 1.7; 8.0 | 1.0; 7.8 | 1.4; 2.3 | 1.3; 1.6 |
| The answer in the gateway | 0.2; 0.2 | 0.2; 0.3 | 0.3; 0.6 |  | 0.4; 0.5 | 0.4; 0.4 |
| From the gateway | 1.3; 11.1 | 1.3; 30.4 | 2.0; 12.4 |  | 2.1; 16.0 | 1.7; 18.5 |
| **In all** | 10.2; 30.1 | 9.4; 73.1 | 12.1; 44.3 | 6.0; 18.3 | 17.5; 65.3 | 16.6; 72.0 |

**The limit** for a typical heartbeat is the crossings and the leader, so `rated-ticked` is within 1 ms of what this way allows. `rated` is about 6 ms over. It waits for its answers because its gateways are short of packets.

**The last were last on slower machines.** A store host with no core is late to send, and late to read its answer, which shows as *from the gateway*. The leg between gateway and leader mostly stayed short in those same heartbeats.

## The floor

Median and p99, in ms. The probe was given a tick, and also run with no turns.

| | With a tick: relays | None | With no tick: relays | None |
|---|---|---|---|---|
| Before the runs | 16; 63 | 12; 33 | 20; 48 | 21; 42 |
| After them | 11; 30 | 14; 40 | 24; 63 | 24; 59 |
| Before them, with no turns | 11; 42 | 7.7; 24 | 18; 58 | **82; 310** |

## Every run

Each group is in the order run. Heartbeats are the median, the p99 and the worst window; lookups the median and the worst window; all in ms. *Stolen* is the most that any one machine lost, in percent: of replicas, gateways, store hosts and load workers.

| Workload, gateways | Build | Seed | Heartbeats | Lookups | Delivery | The simulator's lateness | Stolen |
|---|---|---|---|---|---|---|---|
| `rated-ticked`, four | Before | 9801 | 10.2; 30; 30 | 17; 69 | 4,391 | 13.5 | 11; 7; 55; 38 |
| `rated-ticked`, four | Early | 9801 | 10.9; 35; 38 | 17; 37 | 3,015 | 6.4 | 12; 24; 52; 44 |
| `rated-ticked`, four | `round-the-gateway` | 9801 | 6.3; 22; 24 | 13; 36 | 3,670 | 2.6 | 8; 25; 22; 9 |
| `rated-ticked`, four | `free` | 9801 | 10.4; 21; 22 | 12; 26 | 2,195 | 2.4 | 15; 17; 24; 21 |
| `rated-ticked`, four | v0.8.0 | 9811 | 9.7; 37; 38 | 13; 38 | 165 | 5.1 | 12; 44; 47; 31 |
| `rated-ticked`, four | **Now** | 9811 | 9.5; 72; 77 | 15; 41 | 87 | 17.5 | 18; 51; 65; 27 |
| `rated-ticked`, four | v0.8.0 | 9812 | 20.6; 86; 108 | 20; 72 | 109 | 6.4 | 24; 40; 37; 18 |
| `rated-ticked`, four | **Now** | 9812 | 12.1; 44; 47 | 20; 76 | 2,540 | 9.3 | 33; 38; 52; 21 |
| `rated-ticked`, four | v0.8.0 | 9813 | 12.8; 41; 46 | 17; 48 | 893 | 4.2 | 11; 41; 43; 7 |
| `rated-ticked`, four | **Now** | 9813 | 20.9; 80; 88 | 29; 98 | 1,057 | 5.3 | 26; 51; 32; 14 |
| `rated-ticked`, none | Early | 9802 | 6.0; 18; 20 | 11; 25 | 2,753 | 2.7 | 18; –; 30; 16 |
| `rated-ticked`, none | v0.8.0 | 9802 | 6.3; 19; 20 | 12; 29 | 4,391 | 3.5 | 13; –; 24; 13 |
| `rated-ticked`, none | v0.8.0 | 9814 | 19.3; 63; 68 | 17; 47 | 4,178 | 7.3 | 31; –; 44; 44 |
| `rated-ticked`, none | **Now** | 9814 | 8.1; 45; 54 | 12; 34 | 2,605 | 10.9 | 22; –; 50; 22 |
| `rated-ticked`, none | v0.8.0 | 9815 | 10.2; 36; 41 | 18; 57 | 309 | 5.8 | 30; –; 47; 19 |
| `rated-ticked`, none | **Now** | 9815 | 9.1; 24; 25 | 15; 50 | 688 | 4.6 | 24; –; 40; 23 |
| `rated`, four | Early | 9803 | 20.0; 55; 56 | 23; 89 | 3,736 | 12.7 | 23; 34; 49; 27 |
| `rated`, four | Before | 9803 | 17.5; 65; 77 | 17; 38 | 3,244 | 12.4 | 15; 19; 42; 44 |
| `rated`, four | `half` | 9803 | 21.0; 55; 59 | 28; 95 | 239 | 31.4 | 10; 15; 34; 49 |
| `rated`, four | `free` | 9804 | 21.5; 48; 50 | 14; 41 | 104 | 4.2 | 22; 13; 16; 22 |
| `rated`, four | Early | 9804 | 20.1; 61; 68 | 22; 124 | 67 | 8.6 | 43; 15; 41; 18 |
| `rated`, four | Before | 9804 | 19.5; 67; 76 | 16; 45 | 73 | 8.1 | 10; 29; 43; 25 |
| `rated`, four | **Now** | 9808 | 16.6; 71; 88 | 17; 48 | 1,065 | 17.3 | 26; 15; 34; 50 |
| `rated`, none | Early | 9805 | 22.9; 57; 64 | 16; 42 | 129 | 5.4 | 19; –; 42; 22 |
| `rated`, none | Before | 9805 | 14.5; 27; 28 | 14; 30 | 188 | 2.3 | 20; –; 15; 37 |
| `rated`, none | **Now** | 9807 | 16.9; 42; 44 | 14; 65 | 60 | 6.9 | 44; –; 24; 11 |
| `rated`, none | Before | 9807 | 12.9; 35; 35 | 12; 45 | 1,499 | 5.2 | 23; –; 49; 47 |

The run of `round-the-gateway` took 30 s. Two more were for the feeds, and as void: the one with long keys above, and `ingest` (seed 9806), whose stores were 76 ms late and whose delivery took 19 s.

## What is left unexplained

- **Delivery took over a second in more than half of the runs,** of v0.8.0 too. That was not traced.
- **Lookups' tail was twice as long in both runs of `rated` with *Early* and gateways.** In one a router was 18 ms late itself, and in the other the replicas lost 4.8 cores. The one run of *Now* did not show it.
- **`rated` without gateways was slower than *Before* in both pairs.** Both times *Before* led from the one quiet replica's machine and the other did not. It also took in more packets, so the new rule was not what filled the link. Neither gain nor harm is shown.

Roles are dealt to machines in the order that they arrive, and whoever founds the cluster leads it. To compare builds on such a fleet, fix both. To tell 20 ms, it needs machines with cores of their own.

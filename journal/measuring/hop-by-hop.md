# A heartbeat, hop by hop

## The instrument

One heartbeat in 64 asks each server on its way for stamps (`sdk/internal/transport/hops`). Each stamp is by its own process's clock, and only differences within a process are used, so the parts add up whatever the clocks say.
One thing is estimated: how a leg's time divides between its two ways. The quickest recent trip is taken to be even. A way includes the time until the receiving process reads its socket, so a machine that has no core shows there.

Percentiles of parts do not add up. So the report gives the mean parts of the typical heartbeats, which are the middle tenth by their whole wait, and of those between 98.5 and 99.5%. `bench/hops REPORT` prints them.

| Passed over | Why |
|---|---|
| A histogram in each server | It cannot say what the slow heartbeats waited for |
| Stamps on every message | 61 bytes more in each answer, which is mostly 12 |
| A new kind of request | An earlier release would refuse it. It gives back an ID with one more bit, and passes over a frame with ID 0 |

**The simulator was unfair to gateways.** A host's 50 stores shared one client, and so one gateway. In the first rehearsal the four gateways took 505, 242, 111 and 71 thousand packets. With gateways each store now has its own client,
in every build below, and they took 166 to 217 thousand. Earlier fleets' figures with gateways had that fault.

## The rehearsal

    go build ./cmd/quarry ./bench/distance
    DELAY=700us HOSTS=12 FEEDS=0 LOADS=2 bench/narrow 1000000 4 WORKLOAD --duration 6

Every packet takes 0.7 ms and a pass through user space, which gives round trips of about 2 ms. The workloads have the rated reports and lookups, on a smaller map with no feeds.
These are single runs on a quiet machine of 32 cores; most were void, with the simulator 1.4 to 3.5 ms late. Figures are the typical heartbeat's and the p99's, in ms. *Early* is c3950789, whose gateways went by their pings.

| | `rated-ticked`, gateways: before | Early | No gateways: before | Early | `rated`, no gateways: before | Early |
|---|---|---|---|---|---|---|
| The store is late | 0.1; 0.2 | 0.1; 0.3 | 0.1; 0.1 | 0.1; 0.2 | 0.4; 0.6 | 0.4; 0.6 |
| Gathering | | | | | 1.9; 2.5 | 2.4; 2.9 |
| **The store's turn** | 0; **8.0** | 0; 2.4 | 0; **2.6** | 0; 0.2 | 2.0; **6.4** | 0.7; 3.6 |
| To the gateway | 1.3; 1.4 | 1.3; 2.3 | | | | |
| **The gateway's turn** | **1.9; 2.7** | 1.3; 1.5 | | | | |
| To the leader | 1.2; 1.4 | 1.1; 2.0 | 1.1; 1.7 | 1.1; 2.1 | 1.5; 3.0 | 1.5; 3.3 |
| In the leader | 3.4; 3.8 | 3.5; 4.5 | 3.5; 4.2 | 3.4; 5.0 | 4.1; 5.6 | 3.9; 5.2 |
| From the leader | 1.3; 1.5 | 1.2; 2.4 | 1.1; 1.4 | 1.1; 1.7 | 1.5; 2.5 | 1.6; 2.7 |
| The answer in the gateway | 0.4; 0.3 | 0.3; 0.4 | | | | |
| From the gateway | 1.2; 1.4 | 1.1; 1.9 | | | | |
| **In all** | 10.9; 20.6 | 10.0; 17.8 | 5.8; 10.0 | 5.7; 9.1 | 11.4; 20.5 | 10.5; 18.3 |
| Lookups | 14.5; 25.6 | 14.3; 27.4 | 9.2; 15.2 | 8.2; 13.8 | 10.2; 21.4 | 9.7; 19.1 |
| Thousands of packets a second into the busiest replica | 9 | 10 | 27 | 28 | 92 | 119 |

The store's reading of its answer took under 0.05 ms everywhere.

Full links, on a shared machine, with `rated`. Both builds wait for their answers there, and send as many packets:

| Packets a second into each server | Before | Early |
|---|---|---|
| 40,000, no gateways | 28; 87 | 29; 85 |
| 25,000, four gateways | 15; 59 | 17; 69, with the simulator twice as late |

With the gateways' present rule there is only a small rehearsal: 40 stores, one gateway and four shared cores. `rated-ticked` had 6.1 and 8.2 ms, against 8.0 and 14.9 before, and lookups 6.8 and 11.8, against 11.7 and 18.1.

With 3,000 stores on a tick, four gateways and a shared machine, the typical heartbeat took 11.8 ms, against 12.4 before. **Both builds had a p99 of over 500 ms.** In the one that was looked at, that was the load's first three seconds,
and then it was about 30. Every crossing was slow alike, which points to the delaying program, but the cause was not traced.

With no distance and no gateways, three alternating pairs of `rated` on a shared machine showed no cost:

| | Before | Early |
|---|---|---|
| Heartbeats' p99, ms | 7.5, 5.6, 5.7 | 5.9, 5.7, 5.7 |
| Lookups' p99 | 6.5, 3.8, 4.5 | 4.4, 3.2, 3.4 |
| Replicas' cores | 6.2, 5.4, 5.4 | 5.7, 5.4, 5.4 |

The runs on separate machines are in [fleet-speed-v9.md](fleet-speed-v9.md).

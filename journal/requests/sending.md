# One rule for sending

**What ships:** at every hop one message is unanswered, and whatever falls due meanwhile leaves with its answer. A heartbeat first waits 3 ms for others.
It replaces the leader's pace, the gateways' pace, and the client's rule for gathering reads. Waits are in ms, as the median and the worst window's p99.

*Messages now wait for an answer only on a full network: see [no-turns.md](no-turns.md).*

## The problem

Three feedback controllers set how often stores and gateways sent, and a fixed pace did as well. Without gateways, 600 machines took 160 to 200 ms where a probe that
waits for its answers took 51. A store also had three connections, and its ten timestamps a second were packets of their own.

## Options

| Option | Result |
|---|---|
| Two short messages unanswered | On one busy machine 9.0/18.2 against 10.2/22.3, for 0.35 more cores in the replicas and 0.5 in the stores. One run each. It wins whenever the round trip is over the 3 ms, and doubles the packets just when the network is full. Not tried on long links |
| No delay of 3 ms | On 17 machines, with gateways also writing each millisecond: 19.6/36.6 against 14.0/25.7 |
| Gateways wait at most 2 ms; 1 ms | On 17 machines, 13.8/25.3 against 12.5/21.6; and 14.0/25.7 against 10.3/17.2. More packets lost each time |
| No millisecond between entries, or between read batches | On 17 machines 10.3/17.2 against 12.6/21.9. On 660, 48.6 against 43.8, and lookups 72 against 45. So both stay |
| A cadence of 0.1 ms; of 1 ms | On 17 machines, no change. On 660, 62.7 against 48.6, while the floor was rising |

The probe took 13.1/24.4 on the 17 machines, and bf9db47 11.5/29.7. Two hops that each wait for an answer lock in phase: a store's answer comes just after the
gateway's next message has left. So the gateway's round trip counts three times at the median and four at p99, for the probe too.

**Callers that wait were slowed by half.** Eight goroutines that each looked up one key after another formed two convoys, and each call took two round trips. I found it because
the simulator's set-up had grown from 18 s to 29. Up to 16 such calls now go at once.

**Lookups' median is worse** on one machine, 3.6 against 2.7, and their p99 about the same.

## Leaving a slow gateway

One slow gateway of 24 sets the p99. Every 2 s a store tells the leader of its mean round trip, and is told the median store's. It draws another gateway with a chance
of `1 - median/own`, and moves only once that has answered a ping. With that, the p99s of three successive 5 s were 52, 47 and 42; without, 60, 55 and 56. That is one run each, a minute apart.
Routers do not move. The same figure, less the time spent in the leader, is what asks for gateways, also where there are none. It cannot tell a queue from distance, or from a store that is short of cores.

## On 600 machines

Three replicas of 8 cores, 600 stores of 1, and 24 gateways, 24 load machines and 8 feed servers of 2. The build was d0ccf13's sending, with `experiments/readbudget/hold-heavy.patch`.
**The machines were two to four times slower than on the last visit.** Replicas lost up to 2.7 cores to their hosts. I replaced two of them after the first block, to no clear gain.
Rows are in the order run, for 20 s each. The floor is a probe that only forwards and syncs.

| Run | Gateways | Heartbeats | Lookups | Resolved lag |
|---|---|---|---|---|
| **Floor:** 24 on their own; 48 on stores' machines; none | | 42.8; 39.2; 136 | 62.9; 59.3; 104 | |
| 400,000 regions | 24 | 22.5/43.8 | 44.5 | 659 |
| The same, no millisecond between entries or batches | 24 | 22.3/48.6 | 72.2 | 1,098 |
| That, and stores stay | 24 | 23.7/57.6 | 62.0 | 696 |
| That, with moving, and a cadence of 1 ms | 24 | 33.5/62.7 | 52.5 | 618 |
| No millisecond | 48 | 35.1/226 | 159 | 610 |
| No millisecond | None | 85/330 | 258 | 1,761 |
| **Floor** | | 68.7; 70.8; 177 | 62.9; 61.0; 148 | |
| `rated` | 24 | 27.4/53.0 | 54.8 | 610 |
| `rated` | 48 | 36.6/76.8 | 72.2 | 831 |
| `rated` | None | 54.5/111 | 76.3 | 881 |
| `rated` at bf9db47, void | 24 | 17.8/43.0 | 49.7 | 717 |
| `rated` at bf9db47, void | 48 | 29.4/77.3 | 88.6 | 799 |
| `rated` under TLS | 24 | 26.8/432 | 410 | 2,277 |
| **Floor** | | 36.9; 33.8; 79.7 | 35.9; 34.8; 68.7 | |
| `rated`, void | 24 | 20.4/35.6 | 50.9 | 487 |

Against the mean of the floors around them, heartbeats were 1.0, 1.5 and 0.9 times the floor, and lookups 1.1, 1.5 and 0.7. The floor halved meanwhile, so those ratios are rough.
**No gain over bf9db47 is shown with gateways**, though they took 3.4 cores in all where they had taken 7.3. The TLS run had a pause of 255 ms, which was not diagnosed.
Resolved lag missed its limit in both builds. While stores only took timestamps and caches filled, the leader still took about 8,000 packets a second, against an aim of 3,000.

`faults` gave no wrong answer. A killed, frozen and cut-off leader cost 424, 598 and 644 ms, and p99 was near its usual level 1 to 4 s later. The killed
replica's return cost a further 876 ms, which is unexplained. After all replicas were killed it took 20 s to catch up, with one sync of 5 s.

**Not run:** three runs of each layout, TLS in two of them, bf9db47 without gateways, and `tenfold` on 1,000 machines, since it misses on one. With a floor of 37 to 69 ms, more runs would have shown the hosts.

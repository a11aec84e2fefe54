# The runs after the read path, the client and capture were made cheaper

The designs are in [shared-rounds.md](../requests/shared-rounds.md), [client-pool.md](../requests/client-pool.md), [raft-messages.md](../consensus/raft-messages.md) and [feed-standby.md](../delivery/feed-standby.md).
Machines are virtual, with 32 AMD EPYC cores. *Own* means one that did nothing else, though its host had other tenants. The floor was not probed.
Times are in ms: the median, and the p99 of the worst window. No run lost an acknowledged report or gave a wrong answer.

## Against both releases

Half the clients, 10 s, seeds 5001 to 5003, alternately on an own machine. Two sets: 8bd4cbb against 87c53bb, and 5e95b76 against 5b60c9d. Both came before 5e26d07, which gives small reads more workers.

| Work | Figure | 8bd4cbb | 87c53bb | 5e95b76 | 5b60c9d |
|---|---|---|---|---|---|
| `rated` | Heartbeat p99 | 14.8, 10.0, 10.9 | 10.2, 9.0, 9.5 | 13.3, 13.8, 12.1 | 11.5, 9.9, 11.0 |
| | Replicas' cores | 6.4, 7.2, 7.0 | 7.2, 7.1, 7.1 | 7.2, 7.1, 7.4 | 7.1, 7.1, 6.9 |
| | Their largest MiB | 595 to 598 | 640 to 653 | 673 to 715 | 646 to 648 |
| | Feed servers' cores | 1.5, 1.4, 1.5 | 1.6, 1.5, 1.5 | 2.3, 2.3, 2.3 | 1.6, 1.5, 1.6 |
| | Store hosts' cores | 7.8, 8.5, 8.3 | 9.9, 10.0, 10.0 | 7.9, 7.9, 8.1 | 9.7, 10.0, 9.6 |
| | Load workers' cores | 3.5, 3.8, 3.8 | 3.8, 3.8, 3.8 | 4.6, 4.5, 4.6 | 3.8, 3.8, 3.8 |
| `routers` | Lookup p99 | 11.3, 7.5, 7.4 | 6.1, 6.2, 5.9 | 18.3, 20.9, 13.8 | 6.9, 6.3, 6.2 |
| | Replicas' cores | 7.8, 8.9, 8.8 | 8.9, 8.9, 8.7 | 9.2, 9.2, 9.6 | 8.8, 8.7, 8.6 |
| `fanout` | Replicas' cores | 5.9, 6.0, 5.8 | 5.4, 5.3, 5.4 | 5.5, 5.9, 6.2 | 5.5, 5.3, 5.4 |
| | Feed servers' cores | 2.6, 2.6, 2.6 | 2.9, 2.8, 2.8 | 4.7, 4.9, 5.3 | 3.1, 2.9, 2.8 |
| | Delivery p99 | 58, 58, 58 | 78, 76, 78 | 3,850, 78, 64 | 77, 78, 77 |
| `firehose` | Replicas' cores | | | 6.2, 6.0, 6.2 | 5.3, 5.2, 5.3 |
| | Feed servers' cores; MiB | | | 3.7, 3.6, 3.6; 733 to 750 | 2.9, 3.0, 2.9; 864 to 876 |
| All | Void runs | 3 of 9 | 0 of 9 | 9 of 12 | 1 of 12 |

A third set, of 6 s each, had 5e95b76 against 5e26d07. On `rated`, heartbeats were 13.1, 13.6 and 10.8 against 11.8, 10.0 and 8.9, and the replicas took 7.3, 6.8 and 7.5 cores against
7.1, 7.2 and 7.2. On `routers`, lookups were 15.2, 20.7 and 12.7 against 8.3, 6.1 and 6.1, on 9.5, 9.1 and 9.8 cores against 8.4, 8.7 and 8.8. Five of 5e95b76's six runs were void, and one of 5e26d07's.

Two figures rose by over 5% from 5e95b76.

- **Store hosts on `rated` take 23% more cores.** With 300 stores the leader has room, and sets a pace of 3 ms instead of 6, so they send two thirds more messages. That bought 1 to 4 ms
  of heartbeat p99, and the replicas still take no more. `MaxDelay` only caps the wait, so a store cannot ask for the old pace. Ticked stores are not affected.
- **Feed servers on `firehose` peak 17% higher.** I did not find why. Each of two servers now captures every key, as holder or standby, which is my guess.

Half the replicas' cores, `rated` in 18 cores (it takes 24), and a smaller replica, transport and client (12,030 lines against 11,008) were all **missed**.

## A regression that is left: lookups in batches

`routers`' second half asks for 2 million keys a second, in batches of 50. I compared commits only on its first half, and so found this last. Keys answered a second, in millions,
over 4 or 5 s of that half alone, one run each on a machine that did nothing else:

| Build | Keys | A follower's cores |
|---|---|---|
| 5e95b76 | All, with a p50 of 3.8 ms and a p99 of 159 | 4.1 |
| 5b60c9d: five workers | 1.5, falling to 1.0 | 2.8 |
| Eight workers, and waits for the lock not charged | 1.5, falling to 1.3 | 2.9 |
| And only a wait of over 1 ms lengthens the hold | 1.5, falling to 1.2 | 3.2 |
| And no yield between rounds: 5e26d07 | 2.0, falling to 1.4 | 3.4 |

The workers were on a core for under a third of their time. That they wait for the tree's lock is an inference from the profile, and why the rate falls as the backlog grows is **not known**.
The next step is a trace of a follower under that load.

## Full size

| Work | Commit | Machine | Heartbeats | Lookups | Late | Notes |
|---|---|---|---|---|---|---|
| `rated`, 12 s | 5329a75 | Own | 10.8; 23.7 | 3.2; 14.7 | 5.5 | |
| `rated`, 12 s | f5a5475 | Own, host busy | 16.9; 66 | 6.9; 99 | 18 | |
| `rated`, 40 s | 5b60c9d | Own | 7.8; 15.9 | 2.6; 9.0 | 3.5 | 687 MiB, 24.4 cores in all |
| `rated-ticked`, 30 s | 5b60c9d | Own | 2.1; 5.6 | 1.9; 6.0 | 1.8 | Passed, in 722 MiB |
| `map` | 5b60c9d | Own | 2.0; 3.8 | 1.8; 4.2 | 0.8 | Passed |
| `faults`, seed 7408 | f5a5475 | Shared, load 66 | 11; 614 | 15; 549 | 35 | |
| `faults`, seed 7 | 5b60c9d | Own | 4.0; 20.5 | 3.9; 35 | 7.5 | Sizes 27.5 |
| `faults`, seed 7408 | 5b60c9d | Own | 3.3; 22.9 | 3.0; 30 | 4.7 | The longest size query took 817 |
| `faults`, seed 9103 | 5b60c9d | Own | 3.3; 23.3 | 2.9; 72 | 3.4 | Lag 590. One size query took 1,081, so that fault is not cured |
| `takeover` | 5b60c9d | Own | 2.5; 26.8 | 2.2; 26.6 | 4.6 | Lag 9,961 |
| `routers`, 42 s | 5329a75 | Own | 3.9; 17.3 | 56% late or unanswered | 16 | Clients herded |
| `routers`, 36 s | f5a5475 | Own, host busy | 8.4; 74 | 24% | 33 | |
| `routers` | 5b60c9d | Own | 2.3; 10.9 | 83% | 8.4 | Single lookups were all answered, at 38 to 79 in each second |
| `routers`, 38 s | 5e26d07 | Own | 3.3; 12.9 | 30% | 10 | The same, at 36 to 95 |
| `crowd`, 20 s | 5329a75 | Own | 26; 111 | 7.9; 43 | 6.3 | 1,728 MiB |
| `crowd`, 30 s | 5b60c9d | Own | 18; 80 | 5.7; 60 | 7.6 | 1,754 MiB |
| Stampede | 5329a75 | Own | 12.7; 1,100 | 42% | 69 | |
| Stampede without feeds | f5a5475 | Own, host busy | 10.4; 50 | 11% | 9.4 | |
| Stampede | 5b60c9d | Own | 9.7; 471 | 148; 938 | 69 | Its limit on unanswered lookups held. Lag 13.9 s |
| gRPC stores with TLS: every 10 ms; each heartbeat alone | f5a5475 | Own, host busy | 18; 51 and 20; 55 | | 5.6, 2.8 | Both **miss**, against 10 and 20 |

5e95b76's `faults` was not run to its end on these machines, so I cannot say whether its misses are new. After all replicas restart, some lookups that waited through the outage
are refused as overloaded, because the client's slow start counts as a queue. They fell within the grace, but should not be refused.

## The small cases

All were valid, and passed.

| Work | Commit | Heartbeat p99 | Thousands of keys answered in each second of the surge | Lookup p99 in the first and second seconds after it |
|---|---|---|---|---|
| Surge of 0.9 million keys a second, 17 s | f5a5475 | 6.3 | 830 to 930 | 7; 5 |
| 2 million, 20 s | 5329a75 | 5.5 | 940 to 1,050 | 7; 7 |
| 6 million, 20 s | 5329a75 | 8.5 | 930 to 1,010 | 8; 7 |
| 2 million | 5b60c9d | 7.6 | 703 to 1,022 | 103; 14 |
| 6 million | 5b60c9d | 8.6 | 608 to 804 | 14; 12 |
| 6 million, 18 s | 5e26d07 | 7.2 | 904 to 1,044 | 15; 8 |

Against the best second of any run, the two of 5b60c9d fall below 80% in half or more of their seconds, and the other three at 2 or 6 million do not. I did not find why.
Evicting beside lookups had lookups at 5.5 and 3.4 ms, and gRPC under TLS heartbeats at 9.1 and 6.8.

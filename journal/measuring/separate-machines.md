# The redesigns on separate machines

## The questions

These were written before the machines were borrowed. Each was left by a run on 32 cores.

| Question | Why one machine cannot answer it |
|---|---|
| Does `tenfold` keep up for its 120 s, on replicas of 8 cores? How soon does a replica return under it? | At three quarters of that load the simulator takes 11.7 cores and is 2.5 ms late, so the run is void. The whole needs about 15, beside the replicas' 24 |
| Does `ingest`? | One machine offered 636,000 of its million writes a second |
| Are live subscribers slow in `catchup` because of the log's disk? | Delivery had 340 ms in a void run, where four servers and all stores share one disk |
| Do TLS and `takeover` cost heartbeats anything? | Under TLS they had 34 to 41 ms, in void runs, while subscribers made 15,000 handshakes on the replicas' cores |

The smallest fleet that gives each server its own machine, and the simulator room, has 25: three replicas, four feed servers and a coordinator of 8 cores; 8 store hosts, 6 load workers and 3 gateways of 4.

## The machines

They were shared virtual machines, whose network is a user-space tunnel with round trips of 2 ms or more. Hosts withheld up to 39% of a machine's time, and the two worst machines were replaced on the way.
A probe that only forwards and syncs the rated traffic through three relays had a median of 18 ms and a p99 of 776 before the runs, and 20 and 65 after. Its trial with 6,000 stores did not work, and may have spoilt that first one.
**So no run here can be held against 20 ms, and every run was void.** Each row is one run. None gave a wrong answer or skipped a change.

Waits are in ms: the median, and the worst window's p99.

## Ten times the load

| `tenfold` | Heartbeats | Lookups | First load, s | Notes |
|---|---|---|---|---|
| Without gateways, 120 s | p99 of 457 to 3,375 in the seconds printed | p99 of 74 to 381 | 72 | Up to 2% of the leaders' packets were sent again, and the lead moved twice. My time limit cut off the last check |
| 7 gateways, 60 s | 26; 169 | 31; 209 | 70 | All 2.02 million a second were saved, with no election. The simulator was 58 ms late |

It no longer collapses: 30a1359 had a median of 4,620 on a like fleet. Replicas took 2.5 to 2.9 cores and 3.8 GiB. On the busiest, applying took 350 ns a report and was busy 71% of the time, the index's worker 57%, and snapshots 47% of a core.
No scan of the whole map ended within the minute. The whole 120 s, and a replica's return, were not run.

## The rated load, with four feed servers

| `rated-ticked` | Build | Heartbeats | Delivery; lag | Reconnects |
|---|---|---|---|---|
| Plain | 30a1359 | 15; 59 | 219; 379 | 0 |
| | Subscribers merge the shards | 12; 42 | 8,192; 6,783 | 1,034 |
| | And send fewer probes | 16; 38 | 5,177; 5,177 | 942 |
| | And get rounds of 150 ms. A tenth of the map | 12; 31 | 322; 410 | 0 |
| TLS | 30a1359 | 12; 148 | 24,379; 14,615 | 603 |
| | With those rounds | 13; 34 | 5,046; 4,522 | 3 |
| | And no probes at all | 12; 29 | 2,490; 2,490, and under 450 from the eleventh second | 2 |

**Merging doubled the packets,** since each subscriber hears two of four servers and rounds were at most 75 ms. A subscription now says that it hears others, and a crowded server may send to it half as often.
Under TLS, the heartbeats' spike of every other second is gone. Feeds still fell behind, and probes kept them there. [Later changes](../delivery/feed-merging.md#a-crowd-that-never-got-in) damp those further, and were not run here.

The first three tries showed nothing: setting up took two minutes, past my time limit. Capture needed 35 s, at 150,000 lookups a second. Most of the rest went once the [route cache](../requests/route-cache.md) let misses go side by side.

| Other runs | Heartbeats | Delivery; lag | Notes |
|---|---|---|---|
| `takeover` | 27; 991 | 7,930; 9,830 | The simulator was 72 ms late, and there was an election. Heartbeats had 70 ms before any fault, so it says little |
| `ingest`, 20 s | 17; 168 | 68,157; 19,268 | 591,000 writes a second were offered. Servers took 4.3 cores each and read 8 GB of history, and 33 subscribers did not drain. Whether the tunnels or the servers gave way first was not found |

`catchup`, real loss of packets and a cut of power were not run. The fleet was held for 54 minutes, or 120 core-hours.

## Beside that, on one machine

Three runs of 15 s each, in turn, all void. The new build has the longer rounds, and not the later damping.

| | Build | Heartbeats' p99 | Delivery | Replicas' cores | Simulator's cores |
|---|---|---|---|---|---|
| `rated` | 30a1359 | 12.4, 11.6, 12.0 | 92, 93, 92 | 6.7 to 6.9 | 11.4 to 11.7 |
| | New | 19.6, 12.3, 10.9 | 96, 95, 96 | 6.3 to 6.6 | 9.7 to 10.4 |
| `rated-ticked` on 8 feed servers | 30a1359 | 8.6, 6.6, 7.2 | 92, 80, 80 | 5.0 to 5.1 | 9.6 to 10.1 |
| | New | 8.8, 35.6, 7.7 | 169, **5,145**, 166 | 4.4 to 4.8 | 9.8 to 11.0 |

The damping was then timed by itself, with the other changes for crowds, in the same way. The host withheld more time during the first two runs without it, so it may not explain the whole difference.

| Delivery p99 | Without | With |
|---|---|---|
| `rated-ticked` on 8 feed servers | 479, 3,899, 164 | 164, 254, 165 |
| `firehose` | 1,892, 1,565, 103 | 106, 105, 105 |

Last, one run each on an idle machine of 32 cores. Both of `tenfold` were void, with the simulator 9 to 10 ms late.

| Workload | Result |
|---|---|
| `tenfold`, 120 s | All saved. Heartbeats 7.4; 226. Replicas took 9.1 cores in all, and 3.8 GiB each. The first load took 55 s |
| `bench/tenfold/restart.json`, 90 s | Heartbeats 7.6; 102. The follower did not serve in the 59 s that were left. The cause was not traced: its replay has to outrun the log |
| `slow-feed` | Passed, narrowly: lag 498 ms, against 500 |

## A second, small visit: lost packets and lost power

These questions were written first.

| Question | Why one machine cannot answer it |
|---|---|
| Does a cut of power lose anything that was acknowledged, or repeat a timestamp, if it comes while a snapshot is being written? | Killing a process leaves its unsynced writes in the kernel's cache. The tests' disk that forgets them is our own model |
| Do clients leave a leader, follower or gateway that loses real packets, within 5 s? | The simulator's proxies only stall a connection. The handover goes by the kernel's count of packets sent again, which they never raise |

Neither needs the full load. Six machines do: three replicas of 4 cores, two gateways of 2, and the simulator on 8.
They were held for 11 minutes, or 4 core-hours. The floor was not measured. Each result is one run, with the simulator about 3 ms late.

**Power.** All three replicas lost it at once, four times, under 400,000 heartbeats a second on 2 million regions. Each cut left one of them with half a snapshot.
Nothing was lost, and no answer was wrong, among 80 million reports, 400,000 lookups and 100,000 timestamps. Heartbeats waited 2.2 to 3.6 s, of which 1.5 to 2 went to cutting and starting.

**Packets.** One machine at a time lost 5% of what it sent for 20 s, under a tenth of the rated load. The figures are each second's p99 from the fifth on, in ms.

| Who lost them | Heartbeats | Lookups | Outcome |
|---|---|---|---|
| Nobody | 13 to 46 | 22 at first; later 22 to 161, and up to 377 beside the gateways | The slow lookups were not traced |
| The leader | 86 to 233 | 18 to 25 in most seconds | **Missed:** it did not hand over, in three tries of three |
| One gateway of two | 13 to 46 | 24 to 90 | It was left |

A follower was to be the former leader, and so was not tried. The third try logged each voter's windows. The network had become rough by then: every voter's round trips were about 10 ms above their least,
and the leader's 33. A voter that is over 5 ms above offers itself as no successor. So on a network with jitter the rule never fires, however many packets the leader loses.

## A third visit: heavy writes, and crowds under TLS

These questions were written first. They need the first visit's fleet, less its gateways: 22 machines.

| Question | Why one machine cannot answer it |
|---|---|
| Does `ingest` keep up, now that [its collapse](../capture/ingest.md) has been traced? | On 32 cores the stores offered 516,000 of its million writes a second |
| Does [one server for each wide subscriber](../delivery/feed-merging.md) end the delivery of 5 s under TLS? | One machine never showed it, since loopback's packets are cheap |

They were held for 8 minutes, or 18 core-hours. Hosts withheld more time than the programs got on half of the machines, and the floor was not measured. A feed server's machine could send 520 MB/s, at 172 a connection,
where `ingest` needs about 650. **So this fleet cannot answer the first question either.** Every run was void. None gave a wrong answer or skipped a change. Waits are p99s, in ms.

| Run | Writes a second | Delivery; lag | Notes |
|---|---|---|---|
| `rated-ticked` under TLS, 30 s | 1,000 | 184; 442 | No reconnect |
| The same, on another seed | 1,000 | 5,603; 5,243 | The shards had been cut anew some 15 s before the load. It was under 320 for five seconds. 265 reconnects |
| `ingest`, 30 s | 922,000 | 81,265; 29,622 | 16 GiB of history and 62 million repeats. 1,884 subscribers had not drained a minute later |
| Half of its writes, 25 s | 496,000 | 45,351; 11,403 | Each subscriber to every key needs about 175 MB/s. All drained in 41 s |

A network that is too narrow should slow only the three widest subscribers. That the narrow ones fell behind too, and stayed there after the load, is a fault of ours, which was [traced later](../capture/ingest.md#on-a-network-that-is-too-narrow).

## A fourth, small visit: lost packets again

This question was written first. It needs four of the second visit's machines: the replicas and the simulator.

| Question | Why one machine cannot answer it |
|---|---|
| Does a leader that loses real packets now hand over within 5 s on a network with jitter, and no calm one? Do clients leave a follower that loses them? | The changed rule has only run in the simulation. This machine's kernel cannot delay packets, and loopback has no jitter |

They were held for four minutes, or 1.2 core-hours, for one valid run at a tenth of the rated load. Nothing was lost, and no answer was wrong. The figures are each second's p99 from the fifth on, in ms.

| Who lost what it sent | Heartbeats | Lookups | Outcome |
|---|---|---|---|
| Nobody | 6 to 11, and 11 to 63 while the first leader's host was busy | 8 to 15, and likewise | No handover |
| The leader, 5% for 45 s | 6 to 16 | 13 to 20 in half of the seconds, 29 to 90 in most others, and 410 and 578 | It handed over after 3.3 s. **Lookups missed** |
| A follower, 5% for 20 s | 6 to 8 | 8 to 14, and once 30 | It was left |
| The leader, 1% for 25 s | 7 to 16 | 11 to 22 | It handed over after 4.0 s |

Once, `quarry status` called a move in flight a gap in the map.

## The last visit

These questions were written first. They need the first visit's fleet with eight machines for feed servers and gateways: 26 in all, for about 20 minutes.

| Question | Why one machine cannot answer it |
|---|---|
| Does `tenfold` keep up for its whole 120 s, and with feeds too? How far is it from the floor? | On 32 cores its runs are still void, and eight feed servers do not fit beside it |
| Does `ingest` keep up on eight feed servers? If the network is too narrow, does the overload now end with the load? | One machine offers only half of its writes |
| Do TLS and `takeover` cost heartbeats anything, and does a subscriber still stall under TLS? | One machine never showed that stall, and its takeovers are void |

They were held for 19 minutes, or 49 core-hours. Hosts withheld from 3% to 115% as much time as the programs got. Every run was void, and each row is one run. None gave a wrong answer or skipped a change.
Waits are in ms: the median, and the worst window's p99.

| Run | Heartbeats | Lookups | Delivery; lag | Notes |
|---|---|---|---|---|
| The floor at ten times the load, with 8 relays: just after `tenfold`, and at the end | 43; 104, then 71; 268 | 36; 90, then 40; 182 | | It has the same messages, from 600 senders. I lost the figures from before `tenfold` |
| `tenfold`, 8 gateways, 120 s | 21; 110 | 25; 180 | | It kept up, with no election. The simulator was 33 ms late |
| The floor at the rated load, with 3 relays, at the same times | 16; 37, then 31; 231 | 23; 51, then 36; 284 | | |
| `rated-ticked`, 3 gateways, 25 s | 11; 23 | 20; 47 | 332; 905 | Delivery was under 140 but for five seconds |
| The same under TLS | 17; 47 | 23; 50 | 1,540; 2,343 | Under 190 from the sixth second. 234 reconnects |
| `takeover` under TLS | 11; 53 | 16; 121 | 766; 11,469 | |
| `ingest`, 8 feed servers, 30 s | 26; 381 | 38; 261 | 42,205; 20,054 | The stores offered 712,000 writes a second. All had drained 45 s later, with 226 MiB of history and 14 million repeats |
| `tenfold` with feeds, on 8 servers | | | | **It never began.** The shards were cut 14 times while the map grew, and two minutes later the simulator gave up waiting for the feed servers |

So `tenfold` is about at this network's floor, and `ingest` still misses, though its overload now ends. TLS and `takeover` had twice the plain run's p99, which misses 1.25 times, but the floor itself rose sixfold meanwhile.
Why the feed servers had not attached 20 million regions was not traced. Each logged a few lookups that a replica had refused as over its share, and none logged a lack of memory.

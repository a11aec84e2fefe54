# On a fleet

**Only `fanout` kept its latency limits on the fleet, and `tenfold` collapsed. Every count of lost or wrong
answers was 0 in every run.** The replicas used under two of their eight cores; what ran out was their machines' packet rate.

That was runs 1 to 28. [A second visit](#a-second-visit), after the fixes that they led to, had no collapse and no passing run.
On [a third](#a-third-visit), with gateways and only 22 machines, heartbeats held at the rated load in two runs, and still no run passed whole.
[The latest](#600-machines-with-the-clients-pool), on 600 machines with gateways, missed its limits too, and names seven bottlenecks.

## The machines

AMD EPYC virtual machines with 4 GiB a core, on hosts shared with each other and with strangers.
Their traffic passes through a user-space tunnel with one thread on each machine (MTU 60,000).

- A TCP handshake between two replicas under load took 1.0 to 1.2 ms at the median and 4 to 7 ms at p98.
- A replica's machine took in at most about 40,000 to 45,000 packets a second from 600 peers, and
  70,000 from a few. Past that the round trip between replicas rose to 130 to 320 ms.
- Some machines lost 20 to 36% of their time to the host under load, and none when idle. Of five
  8-core machines tried as replicas on the large fleet two did; from run 11 on the other three were used.
- Above 256 machines, the first packet between two that have been silent for half a minute is delayed.

| Fleet | Machines |
|---|---|
| Small | 3 replicas, 2 feed servers and a coordinator of 8 cores; 8 store hosts and 8 load machines of 4 |
| Hundred | 3 replicas and up to 4 learners of 8 cores; up to 8 feed servers of 4; 32 load machines of 2; 48 or 64 store hosts of 1 |
| Large | 3 replicas of 8 cores; 2 feed servers of 4; 16 load machines of 2; 600 store hosts of 1, a store each |
| Thousand | 1,000 machines, of which 988 had work in `tenfold`: 3 replicas, a coordinator, 32 load machines and 952 store hosts, 930 of them of 1 core |

The hundred-machine runs were made on part of the large fleet, and not before it, to save time;
all but the first while other machines were being added.

## Guesses, written before the first run

| Guess | Outcome |
|---|---|
| The leader's cost for each packet limits `rated` | Right, but in the machine's network and not in the process |
| The coordinator's round over 600 to 1,000 hosts is too slow | Wrong: 0.55 of a core at 600, and no host was late |
| Handovers between all pairs of hosts suffer on cold links | Not at 600. `tenfold` collapsed before it could tell |
| A one-core host cannot hold its part of 20 million regions | Wrong: 200 MiB and 0.1 of a core each |
| One-core hosts are over 2 ms late | Backwards: 0.4 to 1.6 ms, while the small fleet's 4-core hosts were 2.4 to 5.2 ms late |
| Reconnecting stores overflow the accept queue | No sign of it |

None of the four faults below was guessed.

## What broke only at scale

1. **Clients kept a full network full.** After 80 ms without an answer each client probed every replica
   every few milliseconds, counted any that took 40 ms as silent, and sent its reads again. With 600
   clients that never ended: run 6 answered a quarter of its lookups, nearly all seconds late. Rounds of
   probes now thin out with the age of the trouble, their patience follows the last round trips, and a
   Reporter spaces its messages while answers stay slow (`sdk/client/pacing.go`). The price is up to a quarter
   more on a pause for an election.
2. **Readers never went back.** One failed call moved a reader to the next replica for good, so after any
   slow moment one follower had them all: 70,000 packets a second against 11,000 in run 11. They now
   return after 5 s.
3. **A restart could cost 0.3 to 0.4 s.** A restarted replica's fence sometimes reached the leader through
   the other follower first, and the leader then waited for others to campaign. It needs messages that
   race, which loopback hardly has. A scenario test shows 247 to 326 ms before the fix, and under 100 after.
4. **The simulator's hosts ticked in step**, and asked for 600 timestamps at once. They are now spread.

The first report pacer was itself wrong. It counted a stall once for each message under way and forgot
slowly, so runs 11 and 12 show seconds at 60 to 130 ms after each disturbance.

## Every run

Seeds are the files'. Times are in ms; p99 is that of the worst 10 s window. A run shorter than its
file's 120 s (`faults` 220, `map`, `routers` and `fanout` 60) was shortened with `--duration`.

| # | Fleet | Work | s | Heartbeat p50 / p99 | Lookup p50 / p99 | Verdict, and notes |
|---|---|---|---|---|---|---|
| 1 | Small | `rated-ticked` | 120 | 4.3 / 16.8 | 6.7 / 114 | Void: stores 2.35 late |
| 2 | Small | `rated` | 40 | 15 / 39 | 14 / 38 | Void: 3.5 late |
| 3 | Small | `faults` | 220 | 5.5 / 358 | 8.0 / 360 | Void: 4.7 late. The worst window is fault 3 above, by its timing |
| 4 | Small | `rated-ticked`, CUBIC in place of BBR | 21 | 6.1 / 28 | 7.9 / 35 | Void: 5.2 late. No gain |
| 5 | Small | `rated-ticked`, faults from outside | 215 | 5.9 / 3,162 | 8.3 / 3,031 | Void: 2.45 late. See below |
| 6 | Large | `rated-ticked` | 60 | 322 / 995 | never | Void. The collapse |
| 7 | Large | `rated-ticked`, with pacing | 40 | 14 / 510 | 13 / 659 | Missed; 22 to 25 in the second half |
| 8 | Large | `map` | 25 | 12 / 139 | 11 / 56 | Missed; the leader lost 18% to its host |
| 9 | Large | `rated` | 31 | 41 / 502 | 18 / 778 | Missed; 62 to 88 in the quiet spans |
| 10 | Large | `rated`, followers gathering | 26 | 26 / 103 | 13 / 34 | Missed; 47 to 65 in the quiet spans |
| 11 | Large | `rated-ticked` | 120 | 5.6 / 121 | 6.8 / 94 | Missed; 17 of 23 five-second spans under 20 |
| 12 | Large | `rated-ticked`, faults from outside | 100 | 6.8 / 27,263 | 6.3 / 498 | See below |
| 13 | Large | `rated`, all four fixes | 120 | 37 / 274 | 18 / 573 | Missed; 55 to 120 in most spans |
| 14 | Small | `rated` | 1,800 | 12 / 80 | 10 / 68 | Void: 2.64 late. See below |
| 15 | Hundred | `routers` | 60 | 9.3 / 52 | 3,457 / 9,896 | Missed. Before the fixes: the batched half never caught up |
| 16-22 | Hundred | `fanout` and `routers`, altered | | | | See below |
| 23 | Thousand | `tenfold` | 60 | 47,710 / 82,838 | never | Void, and collapsed. See below |
| 24 | Thousand | A fifth of `tenfold`, on 900 stores | 30 | 6.8 / 40 | 7.6 / 48 | Missed; 15 to 18 from 10 s to 25 s |
| 25 | Thousand | Half of `tenfold`, on 900 stores | 25 | 276 / 1,163 | 365 / 4,850 | Missed; all 1.0 M reports a second were answered |
| 26 | Large | `rated-ticked`, all four fixes | 120 | 6.1 / 28.3 | 6.9 / 27.3 | Missed; 10 of 12 windows under 20, and 19.2 over the run |
| 27 | Large | `rated`, `MaxDelay` 12 ms | 21 | 47 / 301 | 21 / 256 | Missed |
| 28 | Thousand | A tenth of `tenfold`, on 900 stores | 30 | 4.4 / 15.5 | 5.8 / 21.4 | Heartbeats held; lookups missed |

**The highest rate at which heartbeats held** on the thousand machines is thus 200,000 a second, for 30 s. Runs 24,
25 and 28 scale `tenfold`'s regions, splits, merges and moves, and have one store a machine.

**Feeds missed their limits on the large fleet** in every run but 10. In run 26 the worst window had a delivery p99
of 1.5 s and a lag of 1.7 s, and subscribers reconnected 63 times. The likely cause is TCP's timeouts on a full link:
see [feed-network.md](../delivery/feed-network.md).

Runs 7 to 12, 24 and 25 were all slow in their first second or more, when every host starts its load and
opens connections at once. The cause was not isolated.

### Fewer messages for the leader

`rated` with the default delay of 6 ms is about 70,000 messages a second, which this network cannot
deliver to one machine. `experiments/wire/gather.patch`, adapted to the current tree, sent them through
the followers (run 10 against run 9). It took a third off the latency and still missed by a factor of
over two, because the followers' packets are already spent on lookups. It does not follow a change of
leader, and was not adopted. A `MaxDelay` of 12 ms (run 27 against run 13) gained nothing, since the pacer
was already spacing messages further apart than that.

## Faults on real machines

Run 5, under `rated-ticked`'s load. A power loss drops every write that was not synced. All counts were
0, over 43.5 million reports, 10.8 million lookups and 643 million changes. The simulator is not told of
faults from outside, so its check of minority acknowledgements had no cut to look at here; in run 3 it had.

| Fault | Times | Longest wait of a report |
|---|---|---|
| The leader loses power | 3 | 490, 561 and 470 ms; and 417 ms at one restart (fault 3 above) |
| All replicas lose power, and restart half a second later | 3 | 2.95, 2.04 and 3.40 s |
| The leader is cut off from the other replicas, for 5 s | 1 | 573 ms |
| The leader is cut off from everything, for 5 s | 1 | 546 ms |
| The leader's disk syncs in 200 to 400 ms, for 10 s | 1 | 50 ms: the followers' disks make the majority |
| The leader's clock jumps 5 s ahead, then 10 s back; then a handover | 1 | 34 ms |

Run 3's pauses: leader killed 384 ms (by its timing the restart's, not the kill's), frozen 416, isolated
405, all replicas killed 3,880.

| Network, in run 5 | Seconds | Heartbeat p99, median second | Worst second | Lookup p99, median second |
|---|---|---|---|---|
| Before | 16 | 15.8 | 18 | 17.9 |
| Three zones, 2 ms round trip | 21 | 13.8 | 37 | 17.7 |
| Between the two | 3 | 10.6 | 12 | 11.0 |
| 0.1% of all packets lost | 24 | 9.7 | 117 | 10.6 |

The zones add 1 ms to a round trip here. That is lost in the machines' drift for heartbeats; lookups,
which need three round trips, fell from about 16 to 11 ms when it was lifted, but had been 18 before it began. With loss the windows stayed at 9 to
11 ms, but a report that is lost waits about 100 ms, 5 seconds of the 24 were over 20 ms, and resolved
lag rose from 205 to 375 ms.

On the large fleet (run 12, with the first pacer), all counts were 0:

- **The leader lost power.** No acknowledgement for at most 405 ms, and the slowest report took 789 ms. p99
  was 24 to 46 ms from 3 s on, and under 20 ms after 15 s, once the replica was back and had caught up.
  Its restart held reports up for another 460 ms, **with the fix for fault 3 in place**.
  [elections.md](../consensus/elections.md#the-restart-that-held-reports-up-for-460-ms) has the likely cause, and its fix.
- **200 stores were cut off** from the replicas and feed servers for 28 s. p99 was under 20 ms again
  2 s after the last machine was reconnected. Reconnecting them all took 16 s, and when each link
  opened is not known, so the figure lies between 2 and 18 s.
- A planned handover held reports up for 0.6 s, and p99 stayed at 60 to 145 ms for the 8 s until the power loss.

## Thirty minutes

Run 14, before the fixes, while 648 machines were started and loaded on the same hosts. There was no election, and all
counts were 0 over 365 million reports and 5.4 billion changes.

| | Minute 1 | Minute 15 | Minute 30 |
|---|---|---|---|
| Leader's memory, MiB | 593 | 611 | 620 |
| Leader's disk, MiB | 375 | 377 | 390 |
| Capturing feed server's memory, MiB | 601 | 643 | 785 |

The median window's heartbeat p99, for each five minutes, was 36, 29, 25, 26, 23 and 21 ms. The replicas'
memory rose by 24 to 32 MiB, more slowly as time went on. The other feed server's rose by 9 MiB a minute,
which is the rate at which its 256 MiB of recent changes fill. The run ended before that could level off;
[feed-fanout.md](../delivery/feed-fanout.md#memory-and-disk-level-off) shows that it does, with a smaller log.

## Feed servers and learners

`fanout` for 20 s, with 700 writes a second for each feed server. Every run passed. A higher rate for each
server was not tried, so these are not the most that they hold.

| Feed servers | Deliveries a second | Delivery p99 | Resolved lag p99 | Feed servers' cores | Store hosts' cores |
|---|---|---|---|---|---|
| 1 | 2.1 M | 95 | 197 | 0.72 | 6.3 |
| 2 | 4.2 M | 97 | 197 | 0.88 | 6.6 |
| 4 | 8.4 M | 112 | 293 | 1.29 | 6.9 |
| 8 | 16.8 M | 70 | 178 | 2.28 | 7.4 |

`routers` with each half cut to 15 s. Every run missed the lookup limit of 10 ms. The load is fixed, so more
readers show as less waiting, and the most that they could answer was not measured.

| Learners | 300,000 single lookups a second, worst p99 | 2 M keys a second in batches, p99 | Heartbeat, worst p99 |
|---|---|---|---|
| 0 | 261 | 19 to 22 | 53 |
| 2 | 85 | 10 | 14 |
| 4 | 41 | 9 to 10 | 12 |

## `tenfold`

The first map of 20 million regions took 106 s to load, and cost one change of leader. Under the load the
tunnel of the replica that led ran at 98% of its core with 104,000 packets a second coming in, and the round
trip to the others was 380 to 780 ms. That is more than the election timeout, so there were 19 elections, each
of which sent 6,000 stores to another replica with their backlogs. Hardly a report was answered in time and
99.5% of lookups were not. All 121 million reports were answered within about 25 s of the load's end, and the map
was then exact. No scan finished, so scans were not checked. The replicas used 1.2 to 1.5 cores and 5.2 GiB.

Replicas share a port and a network with their clients, and when that was full enough to delay their own
messages by the fixed election timeout, overload turned into elections. The timeout now follows the
network ([elections.md](../consensus/elections.md)). Whether `tenfold` holds on a network that can carry
its 68,000 messages a second (24,000 ticks, 30,000 held-back or repeated reports, 14,000 notices) is not known.

## A second visit

Commit 065f79e, with the new election timeout, paced feeds and faster applying. Every count was 0 in every run. There was not the
machine time for 600 or 1,000 machines again, nor for `fanout` and `routers`.

| Fleet | Machines |
|---|---|
| Small | 3 replicas of 8 cores; a coordinator; 2 feed servers of 3; 8 store hosts of 2; 8 load machines of 4 |
| Two hundred | 3 replicas and a coordinator of 8 cores; 2 feed servers and 8 load machines of 4; 200 store hosts of 1. Its least round trip was 2 ms |

| # | Fleet | Work | s | Heartbeat p50 / p99 | Lookup p50 / p99 | Late: stores, routers | Verdict |
|---|---|---|---|---|---|---|---|
| 29 | Small, load machines of 2 cores | `rated-ticked` | 120 | 5.3 / 54 | 7.2 / 62 | 1.26, 2.70 | Void; 8 windows of 12 under 20 |
| 30 | Small, 24 load machines of 1 core | `rated-ticked` | 120 | 9.9 / 82 | 12 / 51 | 2.93, 14.3 | Void |
| 31 | Small, replicas of 4 cores | `rated-ticked` | 120 | 8.6 / 41 | 12 / 47 | 2.14, 1.02 | Void |
| 32 | Small | `rated` | 120 | 15 / 51 | 11 / 39 | 3.22, 2.50 | Void; no window under 20 |
| 33 | Small | `faults` | 220 | 4.7 / 35 | 6.5 / 155 | 2.69, 2.34 | Void |
| 34 | Small | `rated-ticked`, faults from outside | 85 | 5.2 / 254 | 6.4 / 165 | 3.41, 1.07 | Void |
| 35 | Two hundred | `rated-ticked` | 120 | 33 / 510 | 23 / 688 | 1.42, 0.88 | Missed |
| 36 | Two hundred | `tenfold` | 60 | 5,898 / 47,186 | never | 10.6, 2.27 | Void |

### No shape of small fleet passed

Each run would also have missed its heartbeat, lookup and size limits had it not been void. Feeds held theirs,
but for a delivery p99 of 251 ms in run 29. Run 1, on older code, had a better heartbeat p99 than any of these.

I had meant to pick the machines that lose least time to their hosts. **That could not be done, because the loss moves.**
Three that lost at most 0.3% in a short trial then lost up to 1.1, 2.5 and 3.4 of their 8 cores over 5 s in run 29. The one that lost least there led in run 30,
and lost 1.5 to 4 cores for a minute and a half, while heartbeat p99 rose from 15 ms to between 20 and 90 and fell back. In run 34
the stores were 3 to 17 ms late for 41 s and mostly under 2 after that, and heartbeat p99 went from about 20 to about 10 ms with them.
That the runs would pass on machines of their own is not shown.

I had also guessed that one-core load machines would be punctual, as one-core store hosts are. They were the latest of all.

In `faults`, lookup p99 reached 181 ms for one 5 s span, 15 to 20 s after the store host was killed and outside its grace. Run 3 had
171 ms a span earlier, so this may not be noise. Its cause was not looked for.

### Elections and restarts

| Longest time without an acknowledgement, ms | Runs 3, 5 and 12 | Runs 33 and 34 |
|---|---|---|
| The leader is killed, and restarts | 384 | 53 |
| The leader is frozen | 416 | 262 |
| The leader is isolated | 405 | 247 |
| The leader loses power | 405; slowest report 470 to 789 | 259; slowest report 398 |
| A follower restarts (the slowest report) | 417 and 460, now and then | 46, 20 and 21 |
| All replicas are killed | 3,880 | 3,035 |

Each of the three restarts in run 34 made the leader campaign again, and win, as its fence requires. Three are too few to show that a rare pause is gone.

### Feeds with 200 store machines

In run 35 the leader's machine lost 1 to 2 cores to its host from start to end, having lost 0.2% in the trial before it. Heartbeats were far
worse than in run 26 on 600 machines, and that is the only cause that I saw.

| | Run 26 | Run 35 |
|---|---|---|
| Reconnects | 63 | 0 |
| Delivery p99, worst window | 1.5 s | 770 ms; 520 in the first window, and 113 to 217 in the other ten |
| Resolved lag p99, worst window | 1.7 s | 1.7 s; over 500 ms in 9 windows |

In the two bad windows the capturing server retransmitted 1,200 and 1,500 packets a second, against under 200 in most others. That is the loss
that [feed-network.md](../delivery/feed-network.md) had only inferred. **No subscriber gave up, but both limits are still missed**, and the fleet was a third of the
size. Lag also waits for timestamps from the slow leader.

### Overload no longer causes elections

| `tenfold`, 60 s | Run 23 | Run 36 |
|---|---|---|
| Store machines | 952 | 200 |
| Packets a second into the leader | 104,000 | 57,000 to 92,000 |
| Elections | 19 | 0 |
| Heartbeat p50 | 48 s | 5.9 s |
| All 121 million reports answered, after the load's end | About 25 s | About 6 s |
| Lookups unanswered | 99.5% | 97.9% |
| The first map's load | 106 s | 145 s |

Reports were thus answered at about 1.8 million a second, and acknowledgements never stopped for over 138 ms. Some reports from the first
second waited until the end. The stores, waiting for answers, did only 41% of their merges and 18% of their moves. No scan finished under load. The
fleets differ, and the round trip between replicas was not measured this time, so the comparison is not exact.

**Reads still fail under this overload, and the full network may not be the only cause.** The followers took in only about 10,000 packets a second once the
readers had backed off, and seem to have been far behind in applying. Their snapshots from the first load ended 44 and 56 s into the run. One then began
the next at entry 25,274, about when the leader began one at 36,854. Both stayed busy for over 10 s after the leader fell idle. Their applied
positions were not recorded, so this is inferred.

## A third visit

Commit ac3ebb3, with [gateways](../requests/gateways.md), and 24 core-hours of machine time: too little for 100 machines, let alone 600. Every count of lost or wrong
answers was 0 in every run, over 303 million reports. No run passed, but the simulator was now on time at the rated load, and the cause of the worst misses was found.

Three replicas had 5 cores each, and 19 other machines 2; in runs 37 and 38 there were seven more. Machines changed roles between runs. *Local* means a gateway on each
store's and router's machine. Those runs and 47 to 49 used `--endpoints`, so their reports have no figures for the replicas' processes.

| # | Work | s | Hosts, feeds, load machines | Gateways | Heartbeat p50 / p99 | Lookup p50 / p99 | Delivery / lag | Late | Verdict |
|---|---|---|---|---|---|---|---|---|---|
| 37 | `rated` | 20 | 8, 2, 8 | None | 10.8 / 18.2 | 6.7 / 31 | 193 / 276 | 2.1 | Void |
| 38 | `rated` | 120 | 8, 2, 8 | 7 of their own | 10.7 / 487 | 6.7 / 157 | 2,146 / 2,056 | 1.2 | Missed |
| 39 | `rated-ticked` | 120 | 8, 2, 8 | None | 3.1 / **7.1** | 4.5 / 47 | 2,572 / 2,687 | 0.5 | Missed feeds, and lookups in 2 windows of 12 |
| 40 | `rated` | 120 | 8, 2, 8 | None | 10.9 / 207 | 6.9 / 43 | 1,352 / 1,737 | 0.6 | Missed; 17 to 26 in the other 11 windows |
| 41 | `rated-ticked` | 120 | 4, 4, 10 | None | 3.4 / 655 | 5.0 / 537 | 216 / 926 | 0.8 | Missed; one election, and 5 to 17 in the other 11 windows |
| 42 | `faults` | 220 | 4, 4, 10 | None | 4.8 / 395 | 5.6 / 414 | 179 / 618 | 1.0 | Missed; heartbeats in 5 windows of 21 |
| 43 | `rated` | 60 | 6, 4, 8 | Local | 7.5 / **12.4** | 4.6 / 11.6 | 713 / 770 | 0.7 | Missed feeds, in 1 window of 6 |
| 44-46 | `bench/readers.json`, with 0, 2, 4 learners | 30 | 4, 0, 10 | Local | p99 6.9, 6.1, 6.9 | p99 121, 223, 89 | | 3.5, 170, 40 | Void |
| 47-49 | The same with 2,000 clients back to back and single keys; 4, 2, 0 learners | 10 | 4, 0, 10 | None | p99 6.5, 6.7, 9.5 | p99 32, 39, 23 | | 0.4 | Missed lookups |
| 50 | Half of `tenfold` | 30 | 13, 0, 4 | None | 11.1 / 76 | 8.5 / 105 | | 3.0 | Void |
| 51 | Half of `tenfold` | 30 | 11, 0, 6 | Local | 4.9 / 46 | 4.4 / 17 | | 1.6 | Missed; 11.5 and 10.6 in the other two windows |
| 52 | `tenfold` | 30 | 11, 0, 6 | Local | 8.3 / 1,044 | 5.4 / 17 | | 913 | Void |

Runs 37, 38 and 42 also left up to 0.02% of lookups waiting over a second. Half of `tenfold` has half its stores, regions, splits, merges and moves.

**The network was not the one of the earlier visits.** The leader's machine took 100,000 packets a second from eight peers and lost no time to its host. So these runs
cannot be set against the earlier ones to measure the code.

### Links freeze

Run 39 had single seconds with lookups at 120 to 430 ms, and nothing late or slow beside them. I suspected lost packets, but between replicas and clients nearly every
retransmission was reported back as a duplicate: the first copy had arrived, late. So during run 42 a script with no Quarry in it sent 20 UDP datagrams a second from each machine to each replica's.
It saw the link between two machines stop for up to a second, and then deliver what it had held.

| Second of the load | Probe's slowest round trip | p99 of that second |
|---|---|---|
| 19 and 21 | 474 and 412 | Heartbeats 444 and 561 |
| 64 | 509 | Heartbeats 457, lookups 305 |
| 116 and 117 | 980 | Lookups 958 and 922 |

Those are the two worst windows for heartbeats, and the worst for lookups. One such stop in a window, on a link that carries a quarter of the stores, is enough to miss a p99.
A store has one way to the leader, so nothing in the service can hide it. A read could be sent to a second replica after 10 ms and not 80 or more. That was not built: on a full network it is the
[first fault above](#what-broke-only-at-scale) again, and there was no machine time left to try it.

**Three of run 42's misses are not that.** While a wiped and then a rolled-back follower caught up, p99 was 20 to 24 ms for six seconds and 33 to 35 for two, making windows of 22 and 26. And 13 to
22 s after a host of 150 stores had restarted, the simulator was up to 146 ms late, making a window of 42. Pauses were 47, 262 and 257 ms for a killed, frozen and isolated leader, at most 15 ms for a
follower, and 3.0 s for all replicas.

### Feeds needed more machines

With two feed servers each sent 1.5 million changes a second, and their machines retransmitted 60,000 and 82,000 segments in runs 37 to 40, against under 10,000 for any other. With four, delivery p99
was 93 to 97 ms in 11 windows of 12 (run 41). I had sized them by their processes, which used 0.3 of a core.

### Learners

Heartbeat p99 did not grow with learners. **Lookups did not grow either:** 3.0, 2.8 and 2.5 million keys a second in back-to-back batches with 0, 2 and 4 learners, and 197,000, 192,000 and 216,000 single lookups.
Neither trial loaded the readers fully. In the first the ten load machines were late themselves, and in the second 2,000 clients at 7 to 9 ms each cannot ask for much more. The
learners also had 2 cores to the voters' 5, while a client is as likely to pick either. Two followers answered the 300,000 single lookups a second of `routers` through gateways, with a p99 of 30 ms.

### `tenfold`

| | Run 36 | Run 52 |
|---|---|---|
| Store machines; gateways | 200; none | 11; local |
| Heartbeat p50 | 5.9 s | 8.3 ms |
| Lookups unanswered; their p99 | 97.9% | None; 17 ms |
| Elections | 0 | 0 |

All 2 million reports a second were answered. The simulator's stores were up to 1.1 s late, which is nearly all of the heartbeats' p99; that of splits, merges and moves
was 40 ms. One host, the only one whose machine lost time, kept the coordinator waiting for 10 s, and is the likely one. Whether the service alone holds 20 ms at this rate is still not known.
The replicas peaked at 4.0 to 4.3 GiB, and had 1.6 to 3.1 GiB on disk at the end.

## 600 machines with the client's pool

**No run passed, and every count of lost or wrong answers was 0 in every run that ended.** Packets were still what ran out. Two faults were found and fixed
during the visit, and a third is open. These machines were weaker than those on which 8bd4cbb held 18.4 ms with 92,000 segments a second into its leader: here a replica's machine queued
from about 55,000. That commit was not run again, so **these runs do not say whether the new code is faster or slower than it**.

Every run has seed 4711, and was made once. Times are in ms: the median, and the p99 of the worst window. *Segments* are thousands a second into a machine by its own TCP counters, which
count the tunnel's too. The *probe* is UDP, 20 datagrams a second from store machines to each replica's: the median sender's p99 to the slowest.

### A rehearsal on 20 machines

Commit 9004c4c, with 6 store hosts, 4 load machines and 2 feed servers. A host's stores share one client, and so one gateway, which left the gateways up to three times apart in load.
The hosts were 3 to 16 ms late, so all but run 56 are void. Runs 57 to 62 are `rated` without its feeds, and 58 to 60 and 62 had one constant changed.

| # | Work | s | Gateways | Heartbeats | Lookups | Notes |
|---|---|---|---|---|---|---|
| 53 | `rated` | 30 | 4 | 31; 102 | 9.3; 72 | Two feed servers were too few: delivery took 57 s |
| 54 | The same, one gateway frozen for 1 s in 10 | 30 | 4 | 45; 170 | 13; 109 | |
| 55 | `rated` | 20 | 0 | p99 99 to 174 | p99 17 to 21 | Stopped before its final checks |
| 56 | 120 stores and 300,000 regions, faults from outside | 70 | 4 | 9.5; 179 | 6.1; 246 | Below |
| 57 | No feeds | 10 | 0 | 23; 87 | 9.1; 16 | 150 segments, and the pace stayed at 3 |
| 58 | Two short messages unanswered, not four | 10 | 0 | 15; 40 | 7.0; 12 | Adopted |
| 59 | One | 10 | 0 | 13; 32 | 5.6; 9.4 | |
| 60 | Four, and a pace of 15 ms | 10 | 0 | 15; 26 | 5.5; 9.5 | |
| 61 | No feeds | 10 | 4 | 23; 64 | 13; 54 | The gateways' pace rose to between 5 and 10 |
| 62 | Two short messages | 10 | 4 | 30; 87 | 15; 64 | No gain |

In run 56 the leader lost power, was cut off from everything, and was cut off from its peers. The slowest reports took 275, 288 and 268 ms. A follower's cut cost 268, and a gateway's 322.

### The runs

Three replicas of 8 cores, 600 store hosts of 1, and 24 gateways, 8 feed servers and 24 load machines of 2.

    quarry sim run WORK --duration S --seed 4711 --fleet HOST:PORT --store-hosts 600 --load-workers 24 --feed-servers 8 --gateways N --insecure

All ran ed42f9c. *New pace* means gateways with the change of 202d8e4, and run 73's replicas also had that of 5e7808c. *Small* is `rated` with 400,000 regions
that report every 2 s, which loads sooner. Runs 63 to 65 were profiled, and in them one replica's machine lost 0.5 to 1.5 cores to its host. I changed it for another, and the loss moved to a third.

| # | Work | s | Gateways | Heartbeats | Lookups | Sizes | Delivery; lag | Segments: busiest replica; a gateway | Probe |
|---|---|---|---|---|---|---|---|---|---|
| 63 | `rated` | 60 | 24 | 20; 213 | 24; 225 | 12; 169 | 212; 827 | 60; 20 | 83 |
| 64 | `rated` | 60 | 12 | 22; 54 | 19; 50 | 7.0; 19 | 220; 602 | 38; 36 | 9.2 |
| 65 | `rated` | 30 | 0 | 190; 541 | 113; 1,004 | 117; 954 | 180; 1,376 | 82 | 91 |
| 66 | `rated`, one gateway frozen for 1 s in 10 | 60 | 24 | 50; 281 | 49; 258 | 26; 208 | 163; 557 | 62; 14 | 68 |
| 67 | Small (void: routers 2.3 late) | 20 | 24, new pace | 19; 38 | 15; 37 | 9.0; 23 | 177; 492 | 49; 20 | 11 |
| 68 | Small | 20 | 12, new pace | 20; 47 | 16; 46 | 6.0; 15 | 170; 436 | 39; 33 | 8.7 |
| 69 | Small | 20 | 24, a fixed gap of 3 ms and pace of 5 | 15; 34 | 13; 43 | 7.8; 35 | 152; 356 | 44; 22 | 17 |
| 70 | Small, a fixed pace of 20 ms | 20 | 0 | 231; 385 | 147; 473 | 141; 524 | 159; 1,270 | 79 | 73 |
| 71 | `rated`, one gateway frozen for 1 s in 10 | 30 | 24, new pace | 24; 241 | 34; 233 | 12; 165 | 172; 565 | 59; 15 | 66 |
| 72 | `faults` | 220 | 24, new pace | 12; 369 | 13; 360 | 8.1; 326 | 565; 9,503 | 61; 17 | 48 |
| 73 | `takeover`, one gateway frozen at 43, 53 and 63 s | 70 | 24, new pace | 11; 36 | 11; 32 | 7.6; 20 | 7,242; 13,566 | 64; 17 | 8.2 |

Run 65 left 0.3% of lookups waiting over a second. A whole scan of 2 million regions took 8 to 33 s at the median. Setting up took 41 to 55 s and the final checks 25 to 60, which left
no machine time for `tenfold` or for repeats. Run 67 differs from 63 in its map and one machine too, so **its gain is not all shown to be the pace's**. Run 71, against 66, halved the median and little else.

### Bottlenecks, in the order met

1. **Twenty-four gateways filled the replicas' machines** (run 63). Each may write 1,000 times a second to each replica, whatever it carries. The replicas' processes used 1.4 to 1.7 of 8 cores,
   a third of it in system calls, while the probe's p99 was 37 to 83 ms. With twelve gateways it was 5 to 9.
2. **The pace did not see that.** It went by the time spent writing answers, and stayed at 3 ms on every replica, even in run 65, and at 3 to 5 on every gateway.
   A gateway now sets its pace and its gap from its own round trips ([gateways.md](../requests/gateways.md#the-pace-follows-round-trips)). The leader's own pace is still blind.
3. **Twelve gateways fill their own machines** (runs 64 and 68). The process used 0.3 of a core, 55% of it in system calls, but the machine used 1.2 and lost 0.3 to its host, and the probe's
   p99 to it was 9 to 25 ms. A slower pace took off only a tenth of the segments. Lookups cannot be paced, and in run 71 the tunnel's own segments were two thirds of a gateway's. **Open.**
4. **One frozen gateway slowed every client** (runs 66 and 71). After 250 ms the replicas dropped it from their lists, and told some 3,800 clients, who each asked to be told of the next change.
   The sockets' counters, over 4 s of run 71, show the crowd. Each follower had 9,000 to 12,000 messages a second straight from clients, of which sizes explain under 1,000, against 4,000 to 5,000
   from all gateways. A silent gateway now stays listed for 5 s, since its own clients leave it by their pings. In run 73 the three windows with a freeze had 26, 25 and 26 ms, and
   the three quiet ones 25 to 28. Its stores report on a tick, so it is a lighter load than run 71.
5. **After each fault of a replica, p99 stays at 130 to 390 ms for 10 to 15 s** (run 72), against 19 to 30 between faults. Acknowledgements paused 348, 506 and 715 ms for a killed, frozen and
   isolated leader, and 3.2 s for all replicas. The likely cause is the same crowd: a push fills the network, reads take over 40 ms, the replica says that it is behind, and that is pushed too.
   The counters of run 71 suggest three or four pushes a second, where the freezes explain 0.2. I did not catch the flag changing, and runs 63, 65 and 70 may have it too. **Open.**
6. **Without gateways the leader's machine is full, and a slower pace does not empty it** (runs 65 and 70): 82 segments at 3 ms, and 79 at 20. So most of them are not paced heartbeats. Which they are was not counted. **Open.**
7. **Feeds lagged by 9.5 and 13.6 s after stores were stopped** (runs 72 and 73), against limits of 0.5 outside the grace and 8. The coordinator's progress lines were 10 to 30 s late at the same times, and a takeover makes machines talk
   that have not before, which is slow on this network. The cause was not isolated. Delivery kept its limit in every run without such events.

I had guessed that a pace of 20 ms would cure the runs without gateways, as 15 had in the rehearsal, and that a frozen gateway would cost only its own clients.

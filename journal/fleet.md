# On a fleet

**Only `fanout` kept its latency limits on the fleet, and `tenfold` collapsed. Every count of lost or wrong
answers was 0 in every run.** The replicas used under two of their eight cores; what ran out was their machines' packet rate.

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
   Reporter spaces its messages while answers stay slow (`client/pacing.go`). The price is up to a quarter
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
of 1.5 s and a lag of 1.7 s, and subscribers reconnected 63 times. The cause was not found.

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
  Its restart held reports up for another 460 ms, **with the fix for fault 3 in place**; why is not known.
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
which is the rate at which its 256 MiB of recent changes fill. **The run ended before that could level off.**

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

**This is still a weakness:** replicas share a port and a network with their clients, and when that is
full enough to delay their own messages by the election timeout, overload turns into elections. A timeout
that follows the measured round trip is the next thing to try. Whether `tenfold` holds on a network that can carry
its 68,000 messages a second (24,000 ticks, 30,000 held-back or repeated reports, 14,000 notices) is not known.


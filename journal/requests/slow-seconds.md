# What made `tenfold`'s seconds slow

## The problem

`tenfold` kept up, with a median of 8 ms, but its worst window's p99 was 230 to 379 ms against an aim of 10. [Earlier work](../consensus/restarting.md#in-a-cluster) suspected the store hosts' collections.

I ran it for 60 s on 32 cores that did nothing else, with `GODEBUG=gctrace=1`. Each second of the report's series was set beside every process's collections, the snapshots
being written, and the machine's idle and stolen time. Later runs also timed the steps of the checker's round, and the applying goroutine.

| Seconds | Heartbeat p99, ms | Cause |
|---|---|---|
| 1, 12, 17 to 20, 26, 27, 40 to 46, 55 | 63 to 299 | Six or more hosts collected in the same second, each on four processors. The machine was full, and the replicas needed up to five more seconds to catch up |
| Most others from 21 on | 24 to 55 | Two or three replicas were writing snapshots, and up to 4% of the time was stolen |
| 53 | 91 | A host or a router was 81 ms late, and no host collected. Not explained |
| 0, 2, 4, 9 to 11 | 9 to 11 | None |

**The collections were a symptom.** The checker's steps ran one after another, and together took longer than the load that they checked. So each round was longer than the last, and by
25 s the line of progress showed no heartbeats at all. Every host then worked through seconds of notes at the same moment, and its heap grew to 3.7 GiB. At half the size this never happens, so no half-size run had shown it.

Once that was cured, slow seconds came about every ten, for heartbeats alone. Those at 30 and 47 s match the [compaction of tombstones](#compaction). Those at 2, 11 and 20 s came before
any compaction, and are [not explained](#what-is-left).

## The simulator

Neither its traffic nor its checks were cut. The figures are from cores that were kept free on a busy machine. *Changes* is `tenfold`'s splits, merges and moves on 2 million regions and 8 hosts, with few heartbeats.
*Mid* is half of its rates on 4 million regions and 4 hosts.

| Change | Gain by itself |
|---|---|
| Hosts call each other in frames on the event loop, not through gRPC | Changes: hosts took 3.1 and 3.3 cores, against 4.1 and 3.7 |
| The history compares slots before keys, the twelve watches share one table, and they are checked beside the routers | In profiles, 34 to 27 µs of history for a change, and 14 to 10 of watches. The maps differed in size. The coordinator's cores showed nothing |
| A busy host enters its notes every 20 ms, and a scanner's prints are worked out before the load | Mid: a round's hosts took 77 and 80 ms, against 123 and 139. Its routers took 30 and 34, against 72 and 82 |
| A busy host's loop rests between sweeps, though it counts only its answers | Mid: hosts took 3.6 and 3.5 cores, against 3.9 twice |
| A host collects only in its own round of eight, and keeps its list of reports | Not measured apart. A collection now takes 15 to 43 ms, and its second is seldom slow |
| A router touches its table of prints before the load | Not measured apart |

## Compaction

A tombstone stays exact until every key has been reported once more, so those of a whole cycle ripen together. They were then compacted at 64 an entry, each for about 15 µs.
Heartbeats queued before the log, where lookups do not wait, which is why this looked like a slow disk. It costs 2% on average, and so hid in every profile. It begins only once there are 65,536 tombstones.

These runs had `tenfold`'s changes on 6 million regions and one replica. Each is one run, and shares are of the applying goroutine's time in a quarter of a second.

| | Compaction at its peaks | All applying then | All applying, the median |
|---|---|---|---|
| Before | 26 to 40% | 54 to 77% | 23% |
| The IDs between two runs are fetched together | 22 to 33% | 51 to 64% | 29% |
| And 16 an entry, from cluster version 6 | 12 to 20% | 40 to 56% | 28% |

With 8 an entry, by my arithmetic, this load's compaction would only just keep up.

## Snapshots

The replicas had gone from 9.1 cores to 10.6. I put that down to [snapshots being due twice as often](../consensus/restarting.md#each-change): each replica now writes one for 56 to 72% of the time.
The check now reads spans where they lie, and a step fetches no record that was set aside. `BenchmarkMap/Snapshot`, which sets none aside, took 480, 440 and 456 ms, against 496, 601 and 464. That is within its noise.

## At full size

Each row is one run on 32 cores, in three different virtual machines. All were void, and none gave a wrong answer. Waits are in ms.

| Work | Stolen | Heartbeats: median; worst window's p99 | Stores' p99 lateness | Cores of replicas; hosts | Largest replica, GiB | First load, s |
|---|---|---|---|---|---|---|
| Before, 60 s | 1.4% | 10.9; 250 | 33 | 10.4; 11.2 | 4.1 | 66 |
| The simulator's changes and the snapshot's, 50 s | 0.1% | 4.6; 43 | 3.6 | 10.5; 9.0 | 3.8 | 59 |
| And compaction's, 70 s | 4.8% | 15.5; 209 | 14 | 10.3; 9.8 | 4.1 | 60 |
| And half as many snapshots, with two processors for a host (not kept) | 3.3% | 5.7; 51 | 7.1 | 9.6; 8.1 | 3.8 | 57 |
| `random-order`, 20 s | 0.2% | 6.4; 48 | 7.5 | 9.7; 11.0 | 3.8 | 59 |
| `narrow-splits`, 20 s | 1.5% | 6.0; 43 | 3.7 | 10.0; 9.3 | 3.8 | 66 |
| `long-keys`, 20 s | 3.4% | 11.0; 71 | 12 | 9.4; 9.9 | 5.6 | 81 |

Stolen time moves these figures as much as the changes do. The fourth row is one run of two changes, and fewer snapshots would lengthen a restart that already misses its aim.
In *mid*, two processors alone took hosts from 3.9 cores to 3.4 and 3.3.

### Three whole runs

These are of 1ae8a6a4, for all 120 s, one after another in a fourth virtual machine. Earlier code did not run beside them. Each saved every report and gave no wrong answer. **All were void, and the aim of 10 ms is missed.**

| Stolen | Heartbeats: median; worst window's p99 | Lookups; sizes: worst window's p99 | Stores' p99 lateness | Cores of replicas; hosts | Largest replica, MiB | First load, s |
|---|---|---|---|---|---|---|
| 0.3% | 5.5; 67 | 45; 166 | 4.3 | 10.1; 9.5 | 4,052 | 61 |
| 0.5% | 5.8; 87 | 25; 224 | 4.4 | 10.0; 9.5 | 3,968 | 56 |
| 0.0% | 4.5; 48 | 18; 17 | 2.9 | 10.2; 9.1 | 3,925 | 58 |

The slow sizes were not traced. In both of those runs one follower took 1.2 cores more than the other.

## What is left

- **Applying has little in hand.** In the third and fourth rows it ran for 66 to 73% of a median quarter second, which is 330 to 365 ns a report, with the time that it waited for a core.
  Fetching and changing a record [takes 20](../consensus/restarting.md#the-roofline). So any delay takes twice as long again to work off.
- **Some seconds have a heartbeat p99 of 35 to 45 ms, while lookups have 10 and no sync takes over 8.** Most seconds of `narrow-splits` are near that. This was not traced, and is now the largest cause.
  In the last whole run, 94 seconds had 14 ms or less, 24 had 30 or more, and only two lay between. That suggests one stall of a fixed length, such as TCP's 40 ms for a delayed acknowledgement.
- **The machine is three quarters full.** Even its best seconds have 7 to 9 ms, and the simulator is 2 ms late in them. So a valid run needs more cores, or fewer messages: over half of those are single reports.
- **The first load** applies a region in about 2.3 µs, for three quarters of the time. 40 s would need 2 µs with no pause. No function takes a quarter of it, and nothing was tried.

## What failed

- **Entries 2 ms apart** saved 0.2 to 0.3 of 5.6 cores in *mid*. At full size it collapsed: an entry holds 64 KiB, so my trial capped the log below the load.
- **BBR** narrows a connection's window every ten seconds, which fitted the period. I set it aside because lookups should then wait too, but never tested it. Try another congestion control on the replicas' links first.
- **Wrong guess: that a few long jobs keep the others from their cores.** In a record of the kernel's switches, waits of over 1 ms were spread over all kinds of work, about in proportion to their time.
  Go's scheduler itself was 17% of all processes' time.
- A ledger outside the heap was not built. Its large tables have no pointers already.

## Twenty minutes at the rated load

One valid run of `rated-ticked` on 32 cores gave no wrong answer, and [its memory and the replicas' disks levelled off](../measuring/figures-v6.md#on-one-machine). I sampled folders' sizes, which misses the feed servers' logs, since those files have no names.
Heartbeats' p99 was 6.9 ms in all, but 42 in the worst window. Nine of the 32 slow seconds fit a period of 120 s, as Go's forced collections would. Most others came in two bursts, and the slowest sync took 57 ms. Neither kind was traced then. [KF24](../bugs/KF24.md) has a later trace.
The simulator's largest load worker grew to 2 GiB.

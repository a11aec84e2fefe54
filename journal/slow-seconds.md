# What made `tenfold`'s seconds slow

## The problem

`tenfold` kept up, with a median of 8 ms, but its worst window's p99 was 230 to 379 ms against an aim of 10. [Earlier work](restarting.md#in-a-cluster) suspected the store hosts' collections.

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

Once that was cured, slow seconds came about every ten, for heartbeats alone. Those match the [compaction of tombstones](#compaction).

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

The replicas had gone from 9.1 cores to 10.6. I put that down to [snapshots being due twice as often](restarting.md#each-change): each replica now writes one for 56 to 72% of the time.
The check now reads spans where they lie, and a step fetches no record that was set aside. `BenchmarkMap/Snapshot`, which sets none aside, took 480, 440 and 456 ms, against 496, 601 and 464. That is within its noise.

## What failed

- **Entries 2 ms apart** saved 0.2 to 0.3 of 5.6 cores in *mid*. At full size it collapsed: an entry holds 64 KiB, so my trial capped the log below the load.
- **Wrong guess: BBR.** It narrows a connection's window every ten seconds, which fitted the period. But lookups would have waited too.
- **Wrong guess: that a few long jobs keep the others from their cores.** In a record of the kernel's switches, waits of over 1 ms were spread over all kinds of work, about in proportion to their time.
  Go's scheduler itself was 17% of all processes' time.
- A ledger outside the heap was not built. Its large tables have no pointers already.

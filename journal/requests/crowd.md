# Abusers in the simulator, and overload that outlasts its cause

Figures are from 18 cores of a shared machine, one run each, unless they say otherwise.

## Abusers

They must load the leader without loading the simulator, and leave its checks exact.

- **Raw bytes.** Requests are encoded once. Answers are counted, and a scan's page is only skipped through for its next key.
  A flood's counters are patched into an encoded message, so that each report is new to the map.
- **A process of their own.** The checker's rounds leave it out, since it may be slow to answer. It first ran at idle priority, so a busy
  machine could pass with next to no abuse. A least rate of answers would not show that, because the leader rightly slows abusers down. So the process counts
  its clients at work after each sleep of 50 ms, and an entry with under 90% of the possible count voids the run.
- **Sick stores have their own keys.** The workload's map ends at `n`, and theirs lie past it. The other way was to put a
  million evicted regions through the ledgers, which would have loaded the simulator just when it has to measure. The price: the
  whole keyspace never resolves beside them, which I learnt when the run waited two minutes for its feed servers.
- Their answers are not checked, except for the verdicts of a sick store's evictions, refills and first flood message.

At 5786bdc, before any remedy, `bench/crowd/evict.json` gave a heartbeat p99 of 522 ms and no acknowledgement for 607.

## `tenfold` with seed 1946857548

One such run at 8bd4cbb was seconds behind from its start, and its store hosts grew until one was killed.

**It repeats, and why it starts behind is not known.** On a separate virtual machine of 32 cores, heartbeats had a p99 of 1.7 to
2.7 s in the first five seconds in three runs of three at 8bd4cbb, and of 1.0 to 1.4 s in three of three at 07b5ae7. Setting up took 132 to 145 s and
169 to 191 s, against 82 to 96 on the machine of [tenfold.md](tenfold.md). So that machine may simply be too slow for the load.
No other seed was run there, so the seed is not ruled out. Half of `tenfold` with this seed kept up, at 38 ms on 18 cores that it nearly filled. All six runs also
paused the replicas at 10 s, and were stopped after 205 s with no report. Lookups were worse at 07b5ae7: 2.8 to 4.1 s against 0.16 to 0.18.

To study recovery I paused the replicas under smaller loads. Three things grow with a backlog:

| What | Evidence | Now |
|---|---|---|
| A host's open reports, in the client and in the ledger. The limit was 4 million for each of 750 stores | Hosts of 2.5 million regions reached 3.5 and 4.0 GB after a pause of 8 s | A store skips heartbeats, which count as never answered, once its host has 2 million open, or one for each region |
| Checking sizes. Each sample is held against every listed report, and both numbers grow with the delay | 12.8 s of a host's 60 in that run | Samples have a budget of listed reports: 5.6 s of 49 |
| Retries of reads. Every waiting call was sent again in each round of probes | Half of `tenfold`, paused for 4 s: 57% of lookups failed or took over a second. In a test, 2,000 calls were refused 34,550 times | One call tests the way, and more follow as they get through: under 4,000 refusals in that test |

The first explains the memory. The second may be why the checks never caught up, but no run here was long enough to show it.

**Recovery got worse, not better, between 7807b5f and 07b5ae7.** A quarter of `tenfold` on two hosts was paused for 8 s. The earlier version
was under 20 ms again 3 s later. The later one stayed 2 to 7 s behind for the remaining 29 s, with the leader's applying a quarter busy, and some lookups
ran out of time. Besides the changes above it had the first fair queue for writes and the first read budget. Which of them did it was not separated.

## The coordinator's cost

At `tenfold`'s rate of splits, merges and moves it took 1.25 cores: 22% to ask the route caches for keys that they already
had, 17% to receive the watches, 8% to check them, and 13% to collect garbage. I had expected the checking to be most of it. Caches
are now asked up to eight times more seldom on large maps. In the paused quarter, the coordinator went from 0.8 cores to 0.6.

A store host's time is mostly system calls and Go's scheduler. Late and duplicate reports each take a message, more in all than the ticks do.
Joining them to the ticks would be cheaper, but would lighten the replicas' load too, so it was not done.

## `crowd`, first runs

At 06d02cc, 10 s each, alternately with `--abuse 0`, on a virtual machine of 32 cores whose host kept them waiting for 76 to 416 s a run.
**No run is valid:** the simulator was 21 to 62 ms late, and one run with abusers was stopped after 62 s. That also supports blaming the machine for `tenfold` above, which ran on one of the same kind.

| | Without abusers | With |
|---|---|---|
| Heartbeat p99, ms | 74, 62, 76 | 291, 241 |
| Lookup p99, ms | 70, 57, 76 | 5,276, 4,456 |
| Largest replica, MiB | 765, 795, 763 | 1,660, 1,639 |
| Delivery p99, s | 10.6, 7.4, 5.6 | 5.2, 8.3 |
| Elections | 0 | 0 |

Every entry that was owed answers got some, but only 8 and 14 of 64 scanners did. The rows of `bench/crowd` were not measured one by one for this page.

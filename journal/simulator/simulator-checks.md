# Checking every answer without a second map

## The problem

The simulator must say whether each of millions of answers a second was right, with the truth spread over store hosts that may be on 1,000 machines and may be killed. It must not reuse the tree's logic, and it must not cost the replicas their cores. Tenfold is 240 million heartbeats, so nothing may be kept for each one, and nothing may send them all to one place.

## Options

Only the last was built. The others fell to arithmetic, not to measurement.

| Option | Why not |
|---|---|
| Log everything, and replay it in position order through a naive map after the run | About 10 GB and minutes at tenfold, through one process. It would also be a second implementation of the rules, likely to repeat a misreading of them. |
| Check sizes only at a quiesce | An index that is wrong only while it is being updated is the bug most likely to exist. |
| Each host adds up its own regions at the sample's position | Wrong as it stands: a host cannot know when another host's merge evicted its region. |
| **Lives and their ends** | Chosen. |

## Lives

A *life* is a region ID at one epoch and term. It has one range and one store, and its heartbeats only change its size. The map holds it from its first saved report until the first saved report of any newer life that shares a key or its ID. That one sentence is the whole model. It has no floors and no evictions, so it has little in common with the tree.

Hosts tell the coordinator only of new lives and when they were first sent and saved: about 1,500 a second at the rated load, against 200,000 heartbeats. The coordinator works out the ends and passes them on. Then

- a lookup is stale if its life's end was acknowledged before it was sent, which needs a fingerprint and two times, and no key;
- a host can add up its own share of a size at any recent position, from the sizes of settled lives and the last second of reports;
- an `outdated` verdict is right if a newer report of the life, or its end, had been sent.

A retried or unanswered report may have been saved at a position that nobody was told, so it widens a sum into bounds. In the model test every sum is exact when nothing is retried. The report gives `size_sums_without_doubt`, so that a run whose checks were all loose can be seen.

The stores only append a note for each report and answer. A background pass does the bookkeeping five times a second, so no lock that an acknowledgement needs is held during a scan of the ledger.

## Killing a host without losing its truth

A memory-mapped ledger would survive a kill, but would have to be consistent at every instruction. Instead the coordinator has the ledger block its callers, takes its contents, and only then kills the process. The stores get no warning and finish nothing. The ledger lives on inside the coordinator, and goes on contributing its sizes until the restarted host's higher terms have ended every life in it. A host that dies unannounced cannot be checked, so the run is void and names it.

## What went wrong

**The first way of finding ends was cubic.** It kept, for each stretch of keys, the list of unsettled lives that cover it, and compared each new record with all it met. I had worked through hot merges and guessed that a few hundred overlapping lives were the worst case. A workload of 3,000 ordered splits a second proved otherwise: every life of the tail overlaps all later ones, a slow round makes the next one longer, and the coordinator was still in one round 15 minutes later. It is in commit `cc19164`. Now each round sorts the open lives by age and sweeps from newest to oldest over a segment tree. The same workload passes, and the package's tests, one of which has 30,000 such splits in a single round, take 0.4 s.

**The model test missed forgotten floors at first.** Its held-back reports were released too soon for one to be replaced twice and land in a gap. The check was right and the traffic too mild; holding at least 25 back catches it.

**Feed servers of an earlier run stay listed for 30 s**, so a second run against the same cluster started none and waited for ever. It now asks each whether it is there.

## That the checks can fail

`internal/sim/ledger` runs the ledgers, the history and the view around a naive service, with late, repeated, reordered and retried reports and killed hosts. Sixty seeds of a right service give no fault. Each of ten planted bugs is caught by the count meant for it.

Six of the patches in `test/planted` were also built into the real binary, and run on small workloads.

| Planted bug | Workload | Counted |
|---|---|---|
| A gap forgets its floor | a fifth of the reports late; leader isolated, then frozen; all replicas killed | 257 `stale_epoch_lookups` |
| Reads skip ReadIndex | the same | 1 `stale_epoch_lookups`, 43 `wrong_answers` |
| The index replays payloads | the same | 30 `inexact_size_answers` |
| Resolving past an open write | the same | 1,571 `feed_missing` |
| A range in transit is dropped | 300 moves a second, store hosts frozen, subscribers one region wide | 64 `feed_missing`; none without the patch |
| A half-built index answers | all replicas killed after 16 s of 400,000 heartbeats a second | 1,728 `partial_size_answers`, 2,114 `inexact_size_answers` |

The last two went unseen on the first workload, and on a second try each. A handover on loopback is over long before the next tick, and a replica with no snapshot yet builds its index on an empty map. So a small run that passes says little about those two. The search did expose a blind spot: the first size answers after an outage were dropped from the sample, for having been sent before the ledgers' horizon. They are now kept if their position is recent, and slow or jumping answers have a sampling budget of their own.

## What it still costs

A restarted store host gives the coordinator 500,000 lives at once on the rated map. In a full `faults` run that held the checks, though not the load, about 15 s behind, and the unchecked scans piled up to 1.6 GB in one worker. Taking the records in key order and comparing slots before keys brought one such round from 6.2 s to 3.3 s, both on a busy machine. At tenfold it would be ten times that, which has not been tried.

## A wipe stalled the other replicas' disk

`faults` with five replicas failed on one limit: heartbeat p99 20.61 ms in the window of the wipe. In
all four full-size runs a slow sync (89, 50, 25 and 16 ms) came in the second of the wipe, while the
wiped replica was still down. The cause was the simulator: it deleted that replica's folder, hundreds of
megabytes, from the one disk that all replicas share here. Losing one machine's disk does nothing of
the kind to the others. The folder is now moved aside and deleted after the run. The replica still
starts with nothing, and the workload, its seed and its limits are unchanged.

An independent reading of the change and the four reports accepts it: in each the slow sync came at
70 s, two seconds before the replica restarted, while killing the leader at 10 s, which deletes
nothing, left syncs at 5 to 6 ms. It is as strict, since the replica is given only its own, now missing,
folder, a rollback (here and in `test/independent`) still gets only the earlier copy, the refill and
the replicas' own deletions are still measured, and the moved folder goes with the run's. The cause is
inferred from timing, so the failed run stays on record and only a new one with five replicas can pass.

## Forgetting by the news, not by the clock

A load worker dropped replaced regions 30 s after it heard of them. In a mass takeover the news fell further behind than that, and one run counted 15,018 stale lookups and
11,400 wrong answers that were all right. A longer time only moves the edge. A view now forgets up to the oldest call that waits for its check, or a minute before the news is
complete, for calls still open. It knows how far it has forgotten, so an answer from before that is called unchecked, which voids the run. Watches had the same fault, and now keep
a life until each has passed its end.

## Calls that never ended, and a count that was blind

On 600 machines, seven load workers left the final check of feeds unanswered for three minutes. **The cause is inferred, not reproduced:** 30 hosts and 24 workers on one machine
finished. Every worker read the 600 hosts' journals one after another, in the same order and with no deadline, so 0.3 s for each is three minutes, and one silent
connection is for ever. A worker now asks 32 at once, in an order of its own, and gives up on one that is silent for 30 s. Every call of the coordinator has a deadline, and names its method when that passes.

A router's unchecked answers were one slice, which grew to hundreds of MB while a host was away, and was copied whole. They are now pages of 4,096.

`acknowledge-in-a-minority` is a planted bug that the count of minority acknowledgements must catch. While answers did not name their replica, the count stayed 0 with that bug in place.

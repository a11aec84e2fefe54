# The serial stages of a write

**Problem.** `tenfold` missed 20 ms for three releases, and nobody could say where a slow second went. A recorder that timed single reports found storms of pings: a store pings once its report is 10 ms old, and the one loop that read all reports also wrote those answers. That loop was over 80% full, so it was slowest exactly when it was behind.

## Making waits visible

Each step now has a meter: its busy time, and the slowest piece of work in each second, with the wait for the step. They are in the status, in `/metrics` and in the simulator's report, which lists its slow seconds beside its own lateness, the slowest sync, the slowest stage and the time that the host withheld.

| Option | Result |
|---|---|
| Time single reports through every stage, as the recorder did | It needs a stamp in each message and a table on each side. It found the cause, and is too much to ship |
| Histograms for each stage | They cannot be laid beside one slow second |
| **Two numbers for each stage and second** | Chosen. It costs a reading of the clock and a lock for each sweep, entry or sync, and none for a report |

A loop's figure is the length of its sweep, since what arrives during one waits for the next. A piece of work counts in the second in which it ends, so a snapshot shows as one second that is 1,400% busy.

## Three changes to reading

1. What a loop answers at once to a connection that carries reports, another goroutine writes. The prototype started one for each batch of pings, and wrote itself past 4 KiB. This starts one for each pass, and past 64 KiB the connection waits on its own goroutine, so the loop never writes there. Connections without reports are still written at once: their callers wait for each answer.
2. Writers are dealt out among one loop for every four processors, up to four. Gateways keep one.
3. A long sweep proposes what it has read every 64 turns.

Answering a ping only with the store's next verdicts would save the write altogether. It was rejected by reading: the same request tells a client that its connection lives and which way is quicker, and both would then measure the commit.

**A gateway had the same mistake.** Its one loop reads the stores and the replica's answers, and wrote the last 60 of each batch of those, pings' included. Answers to reports and pings now go to another goroutine (`TestALinkIsReadWhileAStoresAnswerIsBeingWritten`). That was not timed.
Its loop still writes one message to the replica for each that is answered, which does not grow with lateness, and the answers of callers who wait.
**A follower does not have it.** A late router sends no ping, and its copies to another replica have a budget. The goroutine that reads the leader takes all that has come as one event, and leaves acknowledgements to the log's writer.

## Runs

`tenfold` for 50 s on a quiet machine of 32 virtual cores, taking turns, on seeds 801 to 803. Both builds had the meters. Every run was void, and none gave a wrong answer or lost a report.

| | Before | With the three |
|---|---|---|
| Worst window's p99, ms | 62, 50, 45 | 35, 61, 49 |
| The five windows | 43 40 62 45 38; 44 42 39 50 42; 35 40 38 45 45 | 20 29 35 14 17; 44 44 32 26 61; 49 10 11 24 26 |
| Seconds at 20 ms or more, of 50 | 44, 32, 39 | 8, 23, 11 |
| Median, ms | 7.9, 6.7, 7.4 | 5.1, 6.1, 5.1 |
| Lookups' worst window | 31, 25, 26 | 20, 29, 24 |
| Sizes' worst window | 88, 56, 61 | 29, 87, 21 |
| Busiest reading loop | 81%, 78%, 79% | 39%, 48%, 39% |
| Applying | 77%, 75%, 75% | 80%, 80%, 75% |
| The log | 62%, 67%, 66% | 72%, 72%, 73% |
| The replicas' cores | 11.0, 10.5, 10.4 | 11.0, 10.9, 10.3 |
| Stolen, core-seconds | 12, 11, 13 | 4, 8, 8 |

The report then took each step's busy share from the worse of two seconds, so these shares are a few points too high.

**Reading is now under half full, and there are a third as many slow seconds. The worst window has not improved, and the limit is still missed.** The earlier build also had more time stolen. The three changes were not timed apart here. In the prototype's runs, within one process at a smaller size, the first alone took the p99 of 5 s turns from 38, 33, 12 and 12 ms to 15, under 8 and 12, the second alone gave 25, under 8, 22, 14 and under 8, and the third 8, 22, 25 and 42.

## What is left

In the slow seconds that remain, every stage is slow together, with almost nothing stolen. One had a p99 of 61 ms, with sweeps of 27 and 25 ms, 22 ms to propose, 17 to apply, a sync of 7 and the simulator 14 late. So something holds up the whole leader. Applying is also far from half full, and a snapshot is always being written. The roofline is 5.3 cores, and the replicas take twice that. [leader-stalls.md](leader-stalls.md) and [applying-at-tenfold.md](../map/applying-at-tenfold.md) go on from here.

**Tests.** `TestAStoresReportIsReadWhileTheAnswerToItsPingIsBeingWritten`, `TestAStoreThatPingsWithoutPauseIsOwedLittleAndGetsEveryAnswer`, `TestWritersAreDividedEvenlyAmongTheLoops`, `TestALongSweepPassesOnWhatItHasReadBeforeItEnds` and `TestASlowStepNamesWhereItsTimeWent`.

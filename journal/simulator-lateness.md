# Keeping the simulator on time

## The problem

A run is void if the simulator's own p99 lateness passes 2 ms. The first full-size `map` run had every count at 0 and was void: stores were 4.1 ms late and routers 7.1 ms.

All figures here are from a 32-core machine that was busy with builds and other tests, at load averages of 30 to 75. The CPU times can be compared. The latenesses mostly cannot, and none is a result to publish.

## What the profile said

I had guessed that checking would be the cost, with a million scanned regions and 50,000 lookups a second to fingerprint. It was not. In the one router process, 48% of 2.5 cores went to Go's scheduler and 25% to system calls. Each lookup is a write and a read on its own connection, and each woke another of 32 idle processors, which found nothing to do and went back to sleep.

| Processors for the router process, at 50,000 lookups a second | 32 | 8 | 4 | 3 | 2 |
|---|---|---|---|---|---|
| Cores used, with the coordinator's | 2.62 | 2.01 | 1.78 | 1.37 | 1.26 |
| p99 lateness, ms | 4.7 | 4.9 | 4.3 | 5.5 | 7.8 |

Fewer processors halve the cost, but then a scan or a round of checking holds one of the few, and the lookups wait. So the work is split by kind instead:

- paced reads run in processes with 2 processors and 15,000 calls a second each, which wake at most every 300 µs and send what is due;
- scans and back-to-back clients, which are never late by definition, have a process of their own;
- subscribers have theirs, 1,000 to a process.

With that, `routers` offers its 300,000 single lookups a second from 20 processes at about 0.3 of a core each, and `map` costs 2.0 to 2.7 cores of load workers and about 3 of store hosts.

## Where that left it

No full-size run on that machine got under 2 ms for its whole length. `map` gave 2.9, 3.2 and 3.9 ms, and `faults` 2.4 ms. Second by second, lateness was 0.4 to 1 ms for long stretches and 3 to 8 ms in others under the same simulated load, which points at the machine's other work. Running at a higher priority did not help. `docs/performance.md` has the runs on a quiet machine.

The report keeps lateness for each second, beside the slowest disk sync, so that the next such question can be answered from one run.

## On a quiet machine

`routers`, `firehose` and `tenfold` were still void on machine A of [runs.md](runs.md), at 2.1 to 3.1, 2.0 to 2.1
and 5 to 8 ms. A trace of a store host under `tenfold` showed the clock's thread waking 2 to 7 ms late. The kernel
had about 45 threads runnable on 32 cores, with 28% of the time idle: a thread that wakes on a busy core waits for
the next 4 ms tick. Each row is one run, or some seconds of one, at `tenfold`'s rates on 4 or 8 million regions.

| Tried | Stores' p99 lateness, ms | |
|---|---|---|
| Nothing | 6.4, 7.8 | |
| Turns of 0.1 ms on a core, for every process | 12.3 | Nobody has an advantage |
| Two cores reserved for each host | 3 to 4 in most seconds | The ledger takes one of them |
| Nice −10 for the simulator | 3 to 4 | Syncs rose to 28 ms |
| Real-time priority | 24 to 105 | The replicas starved, and fell 8 s behind |
| Short turns for the simulator alone | 5.9 | Routers went from 3.3 to 2.0. Kept |
| The ledger at idle priority | 2 in most seconds, 999 in all | Stalls of a second; perhaps a collection waiting for that thread, perhaps the copying below |
| The ledger yields every 0.1 ms (2b654a7) | 4.8 | Worse than not yielding, in alternate seconds of one run |
| A second thread for the turns that the clock is late for (223102f) | 7.4 | No better, in alternate seconds of one run |
| 3, 4 or 6 processors for a host | 2.5, 3.0, 3.2 in the median second | Left at 4 |
| **At most three workers check at once** | 2.5 | Kept |
| At most two | 905 | The checks fell behind. A worker now waits 150 ms at most |

**The cause was the checker's own round.** It asked every worker at the same moment, five times a second, and each
then took a core for 10 to 50 ms. I found it in `routers`, whose batches had a p99 of 12 to 14 ms with 20 load
workers and 6.5 ms when run alone with fewer. Checking in turn took them to 3.5 ms, and `firehose` from 2.0 to 1.3 ms
late. Much of what I had put down to the replicas was the measuring.

Smaller causes, all fixed:

- Growing one of the ledger's lists is one copy that Go cannot interrupt. I take that for the cause of
  stalls of 0.1 to 1.3 s, by a collection waiting for it. They are now grown in pieces.
- A collection began so near its goal that the clock had to help. A worker now collects early, in its turn.
- gRPC's adaptive window between hosts sent a ping for nearly every call. Its gain was not measured apart.

**Wrong guess:** that the first touch of fresh memory stalls a thread for milliseconds. For small pages the
slowest of 768,000 took 0.46 ms.

Three workloads in `bench/wide` still make the simulator late, and so are void: one store with 40% of the regions in
one burst (12 ms; one goroutine issues a host's reports), lookups of 10,000 keys (2.6 ms, to draw them), and the
seconds after every store restarts at once (79 ms, in the routers; not profiled).

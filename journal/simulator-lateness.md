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

## Where it stands

No full-size run on that machine got under 2 ms for its whole length. `map` gave 2.9, 3.2 and 3.9 ms, and `faults` 2.4 ms. Second by second, lateness was 0.4 to 1 ms for long stretches and 3 to 8 ms in others under the same simulated load, which points at the machine's other work. Running at a higher priority did not help. `docs/performance.md` has the runs on a quiet machine.

The report keeps lateness for each second, beside the slowest disk sync, so that the next such question can be answered from one run.

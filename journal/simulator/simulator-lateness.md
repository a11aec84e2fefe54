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

- paced reads run in processes with 2 processors and 15,000 calls a second each ([now 25,000](simulator-cost.md)), which wake at most every 300 µs and send what is due;
- scans and back-to-back clients, which are never late by definition, have a process of their own;
- subscribers have theirs, 1,000 to a process.

With that, `routers` offers its 300,000 single lookups a second from 20 processes at about 0.3 of a core each, and `map` costs 2.0 to 2.7 cores of load workers and about 3 of store hosts.

## Where that left it

No full-size run on that machine got under 2 ms for its whole length. `map` gave 2.9, 3.2 and 3.9 ms, and `faults` 2.4 ms. Second by second, lateness was 0.4 to 1 ms for long stretches and 3 to 8 ms in others under the same simulated load, which points at the machine's other work. Running at a higher priority did not help. `docs/performance.md` has the runs on a quiet machine.

The report keeps lateness for each second, beside the slowest disk sync, so that the next such question can be answered from one run.

## On a quiet machine

`routers`, `firehose` and `tenfold` were still void on machine A of [runs.md](../measuring/runs.md), at 2.1 to 3.1, 2.0 to 2.1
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
seconds after every store restarts at once (79 ms, in the routers; see [below](#when-a-store-host-returns)).

## On one or two cores

On the [small fleet](../measuring/fleet.md#a-second-visit), store hosts of two cores were up to 3.4 ms late. I ran a quarter of `rated` without its
scans: two hosts of 75 stores and 250,000 regions, as in the full one, each held to its own cores of a 32-core AMD EPYC machine. Four
more cores ran the replicas and the rest. Other work ran on the machine, and at its worst the same load took 30 to 50% more CPU time. The
runs are of 10 to 20 s, and "before" is the code at cf8e681, or at 27a43ed in the trials.

**Wrong guess:** that two cores are too few. With two to themselves the hosts were 0.41 ms late. The fleet's machines shared theirs with
a network tunnel and with other tenants, so I also ran with one core, and with two and a busy loop beside the host.

On one core, a trace showed the clock waiting 11 to 15 ms for its alarm in each of the ledger's rounds. The alarm is a descriptor, and Go
polls those only when a processor has nothing to run, or every 10 ms. So a plain yield, as tried above, cannot let it in. The
ledger's and the routers' long loops now sleep for 10 µs after each 0.2 ms (`alarm.Yield`).

| Trials: stores' p99 lateness, ms | One core | Two, and a busy loop | A quarter of `tenfold` on ten shared cores |
|---|---|---|---|
| Before | 11.7 | 1.84, 1.74, 1.66 | 1.24, 1.07, 1.23, 1.07, 0.88 |
| Four processors whatever the cores, so that the kernel preempts the ledger | 1.74 | 1.91 | |
| Rests | 0.71 | 1.40 (traced), 0.87, 0.76 | 2.78 (profiled), 1.63, 1.62, 1.32 |
| Both | 2.98 | 2.27 (traced) | |

Rests lose where there are processors to spare, probably because the clock must then often wake another thread. So only a
worker with one or two cores rests. Two smaller things went in with that. A wait for the alarm is one system call instead of
three. A router no longer sorts its 30 s of marks each round: 14 to 16 µs against 390 to 444 (`BenchmarkLearnMarks`).

| In alternate runs: stores' p99 lateness, ms | Before | After |
|---|---|---|
| One core | 11.1, 15.2, 13.1 | 1.31, 0.69, 0.66 |
| Two, and a busy loop | 1.51, 3.18, 1.78 | 3.78, 0.74, 1.58 |
| A quarter of `tenfold` on ten shared cores, with the machine busier than in the trials | 3.54, 3.06, 3.06 | 2.27, 1.85, 2.19 |

The gain on one core is clear. That beside a busy loop is within the noise: the 3.78 and the 3.18 came in the machine's worst minutes.
What is left there, and under `tenfold`, is the kernel keeping a thread from its core for 2 to 4 ms. **Neither the fleet nor the whole of
`tenfold` was run for this**, and routers were never late here on one core, so their 14 ms in run 30 is not explained.

Workers had a ballast of 64 MiB on top of the 32 that every command has, and now have only that. With a tenth of `routers`, their
lateness was 0.34, 0.35 and 0.35 ms before, and 0.41, 0.33 and 0.33 after.

## When a store host returns

In `faults` on the fleet, lookups took 170 ms some seconds after a killed host came back. `bench/wide/mass-reconnect.json` had the same,
and I had blamed its subscribers. It is its stores: they raise their terms, so every region is news twice, as a life that ends and one
that begins. The coordinator sent each router all of that in one message. In a trace, decoding took 0.86 s of one of the router's two
processors, and its garbage set off a collection of 158 ms on the other. News is now packed once for all workers, read without
allocating, and sent to routers 8,192 at a time. Decoding took 0.06 s.

| Worst second's p99 lateness from 2 s after the return, ms | Before | After |
|---|---|---|
| The two hosts above, with ticks; one is killed for 2 s | 34.8, 3.6, 6.1 | 3.1, 0.8, 1.8 |
| `mass-reconnect` on ten shared cores | 21.9, 33.8, 31.4 | 17.8, 5.9, 6.6 |

`mass-reconnect` keeps those ten cores nearly full, and was void in all six runs: routers were 2.9, 6.6 and 6.9 ms late before, and 4.7,
3.8 and 3.3 after. Lookups still take 30 to 190 ms while the returned regions are being announced, within the grace. The simulator is
mostly on time then, and the replicas are short of cores.

## The first second

With 2,910 subscribers and the two hosts above, the first second's heartbeat p99 was up to 25 ms, and 3 to 6 in the next. I had expected
the stores' and routers' connections to be cold. They are opened beforehand, and the causes were these:

- **Every subscriber connected at time 0.** Those that are there from the start now connect as soon as they hear when that is.
- **A router's table of file descriptors doubled** when it dialled another replica. A trace showed both processors held in a dial, for 22
  and 39 ms. A worker now grows the table when it starts.
- Each host listed all stores for its first handover. It now does so with the first map. That matters only with hundreds of
  hosts, and was not measured.

| First second, eight alternate runs each | Heartbeat p99, ms | p99 lateness, ms |
|---|---|---|
| Before | 10, 6, 23, 8, 25, 18, 15, 7 | 10.7, 20.0 and 12.4; five of 0.3 |
| Subscribers connect early | 5, 6, 6, 4, 3, 4, 4, 5 | 22.3; seven of 0.3 to 0.4 |
| And the table is grown | 6, 3, 3, 4, 5, 5, 5, 3 | eight of 0.3 to 0.5 |

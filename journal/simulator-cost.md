# What the simulator costs

## The problem

At 5e95b76 `rated` took 23 of 32 cores: store hosts 7.1, load workers 5.5, feed servers 2.1 and replicas 8.1. On a slower or busier
machine the simulator was then over 2 ms late, and the run void. The aim was 18 cores, with the simulator's own halved.

**It was missed.** `rated` takes about 24 cores at the leader's new pace, and was void in every full-size run below.

## Where the time goes

Measured on virtual machines of 32 AMD EPYC cores, with a quarter of `rated` on two hosts, at a pace of 3 ms:

- A store's message costs about 15 µs to write, since the sender also runs the receiver's TCP and wakes its thread, and 4 µs to read.
- Putting a thread to sleep and waking it costs about 25 µs. A host with four processors did that 22,000 times a second.
- Go's monitor thread took 0.13 to 0.18 of a core in each busy worker. Any ordinary system call wakes it.
- Checking is small: 7% of a host at full size.

| Processors for each host | 4 | 2 | 1 |
|---|---|---|---|
| Cores for both hosts | 3.1, 3.0 | 2.4 | 1.5 |
| Stores' p99 lateness, ms | 0.6, 0.4 | 0.7 | 5.4, 7.4 |

The second run with four, and both with one, had the timer slack that is mentioned below.

**Wrong guess:** that most of the cost is the scheduler's, and could go. One processor does halve it, but is then three quarters busy, and
is held by each sync of the host's disk. What remains is the messages themselves, and fewer of those would lighten the replicas' load.

## Trials at full size

Runs of 8 s, on two machines that did nothing else, but whose hosts took up to 4% of their time. The pace follows the leader's load, so
the replicas were asked for different amounts, and cores compare only roughly. Each figure is one run. In all of them the alarm was set by a raw system call.
On the first machine, the coordinator and the subscribers were cut to two processors along with the hosts, which saved nothing that showed.

| `rated` | Store hosts, cores | Load workers, cores | p99 lateness, ms | Heartbeat p99, ms |
|---|---|---|---|---|
| Before (the first run was that machine's first) | 6.9, 8.0, 7.9 | 7.0, 6.4, 6.0 | 47, 4.1, 4.0 | 94, 26, 21 |
| **25,000 paced calls a worker, not 15,000** | 7.5, 8.5 | 5.6, 5.8 | 5.2, 3.2 | 25, 18 |
| And two processors for a host | 7.5, 7.5, 7.0, 7.5 | 6.0, 6.0, 5.8, 6.0 | 4.6, 4.2, 3.7, 2.9 | 21, 21, 20, 17 |
| 25,000 calls, and raw reads and writes in the client | 6.7, 7.7 | 4.8, 5.2 | 7.0, 2.8 | 27, 15 |
| And two processors | 6.8, 6.6, 6.2, 6.4 | 5.2, 5.3, 5.2, 5.3 | 3.2, 3.1, 3.9, 3.2 | 18, 18, 21, 18 |
| And raw calls in the servers too | 6.6 | 5.1 | 3.2 | 18 |
| Raw calls, and three processors | 7.4 | 5.1 | 3.8 | 17 |
| Raw calls, two processors, and a host wakes every 0.4 ms | 6.4 | 5.3 | 6.5 | 21 |
| One processor for hosts, paced reads and subscribers | 6.2 | 6.0 | 5.5 | 21 |

| The single lookups of `routers` | Load workers, cores | Routers' p99 lateness, ms | Lookup p99, ms |
|---|---|---|---|
| Before | 12.5, 13.2 | 26, 26 | 3,600, 279 |
| **25,000 calls a worker**, and two processors for a host | 11.2 | 18 | 127 |
| And raw calls (the second run with four processors for a host) | 10.0, 9.4 | 101, 371 | 133, 494 |

Binding each host to one or two cores, and a timer slack of 0.25 ms to calm the monitor thread, saved up to a fifth in the quarter. Both were late,
though on a busy machine, so neither is ruled out.

## What was kept

- **Fuller workers of paced reads.** A worker with one processor and 14,000 calls a second costs the same for each call as one with two and 28,000. The second
  also has a processor left while it checks. Batches are spread about as thinly as before: on a busy machine, 6 million keys a second were 2.4 to 6.2 ms late
  from 17 workers (five runs), and 2.4 from 28 (one run).
- **Less memory.** A host's heap is mostly tables without pointers, and marking 200 MB took 4 ms. So it now allows 30% of garbage instead of 100%, and the
  ledger gives back the room that a backlog took. A host of `rated` peaks at 285 to 300 MiB instead of 420 to 440.
- A size sample is summed in one pass, in the order of memory, and a route cache is asked for neighbouring keys together.

The raw calls are `experiments/simcost/raw-sockets.patch`. Two processors for a host save under a core, leave it less in hand, and would need a rule for the workloads that want four. Raw system calls
(`syscall.RawSyscall` on sockets that never block) save about 1.5 cores. But the monitor thread is also what frees a processor that a disk sync holds,
and it then looks only every 10 ms. The routers' 101 and 371 ms are not explained.

## Overload

An eighth of `tenfold` on one host (2.5 million regions, as in the full one) had its replicas paused for 22 s. The host peaked at 2.9 GiB, against 3.5 before
and 1.3 without a pause. Heartbeats were under 20 ms again 4 s after the pause ended (3 s before). The whole of `tenfold` was not run.

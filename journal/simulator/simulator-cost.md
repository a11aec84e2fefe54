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

## On the clients' event loop

Once the client had one loop for a process, a host still woke a thread of its own every 0.2 ms, and each driver of lookups another every 0.3 ms. Both now run
as timers of that loop. These are runs of `rated` for 10 s, on 32 cores that did nothing else but whose host took up to a tenth of their time.

| | Store hosts, cores | Load workers | All | p99 lateness, ms |
|---|---|---|---|---|
| Threads of their own | 6.9, 8.1, 7.8 | 5.2, 5.5, 5.4 | 19.4, 21.8, 21.2 | 6.3, 3.1, 3.3 |
| **On the loop** | 5.8, 7.0, 7.3 | 4.6, 5.0, 5.0 | 17.2, 20.2, 20.8 | 8.7, 3.7, 2.4 |
| And two processors for each worker | 7.1 | 4.9 | 20.7 | 2.5 |
| And raw system calls in the loop, with four processors; with two | 6.3; 6.2 | 4.4; 4.2 | 19.0; 19.0 | 3.9; 2.5 |

The first run of each row of three lost the most time to the host, which also made its messages fewer. Of a host's profile, about 45% is its sockets,
15% making reports, 10% the scheduler and under 10% checking.

### What makes it late

A trace of the kernel's scheduler, with cores 57% busy, had half of all wake-ups land on a busy core. One in 56 of those waited over a millisecond.
These runs of 8 s had raw calls:

| Tried | Stores' p99 lateness, ms | Routers' | |
|---|---|---|---|
| Nothing | 5.6, 2.4 | 5.9, 2.2 | The host took a tenth of the first |
| One processor for subscribers, and two for others | 4.0, 2.3 | 3.5, 2.5 | Deliveries fell behind |
| Idle priority for subscribers and scans | 2.7, 2.4 | 2.6, 2.6 | |
| A sweep each 0.25 ms | 2.5 | 2.3 | A core more |
| Heartbeats held for 5 ms | 2.1 | 2.1 | A core less |
| A core reserved for each host and each worker of lookups | 2.7, 3.0 | 1.5, 1.2 | Up to 1.3 cores less. A host's ledger then shares its loop's core |

None was kept. **Wrong guess:** that the subscribers' bursts were the cause.

What was kept is that the ledger, the scanner and the route caches yield their core every 0.2 ms. With one host on six cores, and a yield for every 128 items,
stores were 2.8, 1.8 and 2.4 ms late against 3.0, 2.8 and 2.8, and routers 2.1, 1.3 and 1.5 against 1.9, 1.8 and 1.9. That many yields cost the host a tenth of a core, hence the clock.

### Hosts that are too busy for one core

My first version kept all timed work on the loop. With a quarter of `tenfold` on six nearly full cores, stores were then 102 and 208 ms late, against 53 and 34 with a thread
of their own. Work that outlasts 0.25 ms now goes on beside the loop until it has caught up. On those full cores that gave 475 and 11 ms against 84, which shows only the noise.
With one such host, it gave 2.7, 4.9 and 7.5 ms against 2.8, 3.7 and 7.9. The tables above are from before this change.

## A third less, and 8 µs a write

**Both aims were missed.** A store host costs about an eighth less, load workers the same, and a write about 22 µs where it cost 28.

The runs had four cores of a machine whose load average was 30 to 100, with one replica and one host. Builds took turns, three runs each. Unchanged
processes varied by a fifth from run to run, so a difference under a tenth means little. Figures are the host's cores.

| Change, each on top of the last | An eighth of `rated` | A twentieth of `tenfold` |
|---|---|---|
| 30a1359 | 0.55, 0.61, 0.52 | 0.49, 0.52, 0.49 |
| **One pass for all size samples, without branches** | 0.53, 0.48, 0.51 | 0.43, 0.42, 0.41 |
| Later, on a quieter machine: 30a1359 | 0.71, 0.71, 0.68 | 0.57, 0.46, 0.58 |
| That pass, and the first three changes for writes below | 0.60, 0.66, 0.52 | 0.48, 0.50, 0.50 |
| With huge pages (not kept) | 0.57, 0.61, 0.68 | 0.48, 0.54, 0.47 |
| With half the processors instead (not kept) | 0.61, 0.62, 0.64 | 0.55, 0.49, 0.54 |
| Later again: 30a1359 | | 0.57, 0.55, 0.58 |
| All that was kept but the next | | 0.48, 0.48, 0.51 |
| **One pass over the listed reports a round, not three** | | 0.48, 0.50, 0.42 |

The last gains nothing that shows here. It was kept because the passes grow with a backlog, which was not measured by itself.

**Expect less at full size.** The samples' budget is for the whole map, so the one host of these runs had four to six times a full run's share of it.
Summing took 27% of the host at 30a1359, which is thus about a twentieth at full size while the cluster keeps up. Sums by blocks of slots would make it
free, but `partial_size_answers` needs each region's time of change, and rounding those would check less.

| 25,000 writes a second, no reads | Shaped like `ingest` | Like `firehose` |
|---|---|---|
| No writes | 0.25, 0.27, 0.28 | |
| Before | 0.95, 0.97, 1.02 | 0.79, 0.90, 0.76 |
| **Regions and open writes ordered by slot first; a random region by its handle** | 0.88, 0.84, 0.80 | 0.87, 0.83, 0.69 |
| **Two allocations fewer, and a heap of plain numbers** | 0.83, 0.90, 0.70 | 0.76, 0.78, 0.78 |
| The lock passed every 0.2 ms, not every 32 items (`experiments/simcost/lock-by-time.patch`) | 0.87, 0.86, 0.70 | 0.79, 0.73, 0.86 |
| And huge pages (`experiments/simcost/huge-pages.patch`) | 0.78, 0.84, 0.84 | 0.80, 0.67, 0.93 |

That is 28 µs a write down to 22 for uniform writes, and 22 down to 20 for skewed ones. At 40,000 a second a profile had 18 µs:

| Part | µs | Why |
|---|---|---|
| `storefeed` | 6.4 | `Begin` takes 3.3, three quarters of it cache misses in `keymap.seek`. `Commit` and `Stamp` each find the write again in a Go map. |
| Pebble | 5.5 | Half is the memtable's skip list. The rest is flushes, compactions and the log. |
| The simulator's own | about 6 | Nothing over 1: the key, the row, the queue, the journal, the scheduler. |

One miss of a row cost 0.7 µs on this machine. **Wrong guesses:** that this was the page tables' doing, and that the lock's changes of hands capped the rate.
Whether the kernel granted the huge pages was not confirmed. [Both were redesigned later](simulated-writes.md).

### What is left is the client's and the kernel's

- A host of `rated` spends a third in system calls, mostly one write for each store's message. A worker of lookups spends over half there.
- Subscribers spend 60% reading their sockets, with a goroutine for each connection.
- The scanner runs back to back, so what it saves becomes more scans. A quarter of it is `wire.SpanList.Decode`.
- In the coordinator, `RouteCache.Locate` and the decoding of watches take a sixth each.
- A host that is behind spends 11% in the client's `backlog.coalesce`, 10% collecting garbage, 13% entering notes and 9% on sums.

## One processor for a worker

**A third less was missed again:** `rated` costs about a fifth less, and a host of `tenfold` about a sixth. The last settings were timed only on parts of those loads.
**This section's gains include lingering handovers, which were [taken out again](#is-the-traffic-the-same).**

By `perf`, a host of `rated` spends 38% in the kernel, and no function of ours takes 4%. The messages alone, at about 19 µs each, come to 3 of `rated`'s 11 cores. The rest
is cold caches and waking threads. These are single runs of all of `rated`, for 8 s on 32 cores that did nothing else. Load workers include the coordinator.

| | Hosts, cores | Load workers | p99 lateness of stores; routers, ms |
|---|---|---|---|
| Before, five runs | 6.4 to 6.6 | 4.5 to 4.8 | 1.9 to 2.2; 1.8 to 2.3. One was valid |
| Before, while the machine's host took much of its time | 6.0 | 4.5 | 5.6; 5.6 |
| Heartbeats in batches, and a watch decoded by hand | 6.3 | 4.6 | 2.2; 2.2 |
| And two processors each | 6.2 | 4.4 | 2.7; 2.6 |
| **Or one**, with two for subscribers and the coordinator | 5.0 | 3.8 | 2.3; 1.4 |
| One for all | 5.0 | 3.9 | 2.2; 1.3 |
| And each host bound to a core, while the machine's host took much time | 4.9 | 4.3 | 4.8; 3.9 |
| 11 hosts; one processor under 0.7 cores; feeds tick four stores at a time; huge pages. Three runs | 6.1, 6.6, 6.4 | 3.9, 4.0, 3.9 | 1.7, 1.9, 1.9; 1.3, 1.4, 1.4. All were valid |

A worker looks at its own use five times a second, and takes its other processors back when one is nearly full. The last row saved little, probably because a
threshold of 0.7 is passed too often, and work on several processors then costs enough to stay there. It is now 0.85. With that, two hosts of a quarter of `rated`'s stores
took 0.56 cores each against 0.80, and were 1.8 ms late against 2.5. Without huge pages they took 0.50 and were 2.7 ms late, in one run each, so those were dropped again.
They were granted this time, and cut a lone cache miss from 454 ns to 299.

### `tenfold`

With 6 million regions and 1.5 million heartbeats a second on 32 cores, one run each, the simulator went from 14.4 cores to 11.7 with 13 hosts, and 13.2 with 18. Stores were 28, 2.5 and 2.8 ms late.
The runs below have a quarter of `tenfold`'s stores and rates, no reads, and seven cores of a busy machine. Each is one run, so the latenesses are weak evidence.

| | Hosts' cores in all | Stores' p99 lateness, ms |
|---|---|---|
| Before, two hosts | 2.01 | 2.7 |
| **Two hosts on four processors.** This includes the client's cheaper reporter | 1.70 | 1.6 |
| And a turn of 0.75 ms on the loop, not 0.25 | 1.77 | 7.5, from one bad second |
| Three hosts on one processor each | 1.74 | 5.7 |
| And a sync gives up its processor at once (now in `experiments/simcost/own-cores.patch`) | 1.55 | 2.7 |
| Four hosts on one each | 1.84 | 2.4 |

**Wrong guess:** that more and smaller hosts would be both cheaper and on time. Each has its own sweeps, syncs and calls to every other. So a host of over 50,000 heartbeats a second keeps its processors.

These were kept, and not measured apart:

- A store's tick is made, noted and timed as one batch, with its rows and lives fetched ahead. Answers that differ only in their tags share a note.
- A ledger's lists are made at their final size.
- The watch of the whole map reduces its pages side by side. Setting up 6 million regions took 8 s besides the replicas' 27, and 33 s in all before, when the two were not timed apart. So no gain in set-up is shown.

Left: subscribers spend 30% in two reads for each message, where the event loop would need one. Routers spend over half in the kernel.

## Is the traffic the same?

Uniform moves and merges on a large map had been made to linger for up to 0.5 s, so that five could share a call between hosts. Without that bound of five, two hosts took
1.31 cores against 1.71, but were 5.6 ms late against 2.1.

A model that wrote none of the changes counted what the servers get, with one build of those for all. The load was a quarter of `rated`'s stores, changes and writes, without its reads,
on one replica and one feed server. Three simulators took turns on seven cores of a busy machine, three runs each. All nine were void. Counts are for a second.

| | Before this section's changes | With lingering | **Without** |
|---|---|---|---|
| Reports, thousands | 50.3, 50.4, 50.4 | 50.3, 50.4, 50.4 | 50.4, 50.4, 50.3 |
| Their messages, thousands | 23.5, 24.7, 21.8 | 23.5, 22.8, 24.5 | 23.1, 24.4, 24.8 |
| Messages with announcements | 266, 265, 270 | 271, 267, 271 | 265, 268, 267 |
| Log entries | 764, 1,070, 749 | 835, 844, 1,144 | 770, 998, 1,096 |
| **Those with announcements** | 176, 180, 180 | 150, 150, 148 | 168, 163, 168 |
| Stores' batches to the feed server | 2,068, 2,064, 2,076 | 2,073, 2,076, 2,067 | 2,079, 2,063, 2,076 |
| Its scans of stores | 161, 161, 165 | 164, 161, 163 | 159, 161, 162 |
| Hosts' cores | 1.48, 1.32, 1.42 | 1.18, 1.11, 1.08 | 1.28, 1.23, 1.24 |

So lingering bunched the map's changes into fewer entries, and no figure counted its wait. It is now `experiments/simcost/lingering-handovers.patch`, though it was half of the hosts' gain here.
Without it, announcements are still in 7% fewer entries than before, which is not explained. Keeping all processors gave no more messages that showed: 23,300 and 26,800 against 25,500 and 25,300.

A disk that stores a value's word and length spells it out for each read, so feed servers get the same bytes.

Five planted bugs were caught: a lost change, a flipped bit in a value, a size that stays wrong, one that is wrong for a second (92 answers, and 80 by the earlier simulator), and a follower's read without the leader.
**Wrong guess:** that the defaults would show a dropped heartbeat. With a fixed `region_bytes`, a region that is never split or merged reports the same size each time.

A disk was killed 198 times, 131 of them while it wrote a run, and kept every committed version that no trim had replaced. That shows nothing about a loss of power.
Five kills of hosts under 24,000 writes a second lost no change either.

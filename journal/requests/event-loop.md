# An event loop for frames

**What ships:** `sdk/internal/transport/poll`, which reads a process's framed sockets and runs its clients' timers from one goroutine, in sweeps 0.5 ms apart.
It took the replicas from 7.5 cores to 6.5 at the rated load. **The target of 5 is missed**, as are 18 cores in all (20.2) and a p99 of 8 ms (11).
Rests have since come to [follow the load](lookup-waits.md).

Waits are in ms, as the median and the worst window's p99. Unless stated, runs are `rated` for 10 s on a virtual machine of 32 AMD EPYC cores that did nothing
else, but whose host was shared. That host's other work moved results more than most changes did, so only alternate runs are compared.

## The problem

At bf9db47 each connection had a goroutine, and Go's poller woke a thread for nearly every packet. A wake-up costs 30 to 50 µs, and a message with its answer
5 to 8. Timers cost the same: each store's pace, and each lane's check every 80 ms, started a goroutine.

## The roofline

Messages at that price, 1,000 entries a second at 0.25 ms, and applying come to 2 to 3 cores for three replicas. That is at a quiet machine's prices. With 20 of the 32
virtual cores busy, one small TCP write took 11 µs and a read 3.4, by `perf`. At those prices the same work is about 4.5 cores.

## Options

| Option | Verdict |
|---|---|
| gnet 2.9.7 | Read, not built. It has no TLS, and its loop wakes for each packet |
| nbio 1.6.8 | Read, not built. Its TLS is a fork of `crypto/tls`, and it too wakes for each packet. The saving comes from resting between sweeps |
| A loop that sleeps in `epoll_wait` and `nanosleep` | Not built. It holds its processor meanwhile, which a one-core replica cannot spare |
| **Two epoll sets and a timerfd, waited for through Go's poller** | Ships. The sockets' set is in the outer one as one-shot, so a resting loop is woken by no packet. Go's timers would round up to 1 ms |

- **A loop rests only after a sweep with more than one thing to do.** A lone caller would otherwise pay the cadence on every call.
- **A handler is written once.** A connection's goroutine lends the socket to the loop, and takes it back to wait. Elsewhere than Linux, lending is a plain loop.
- **A sweep that takes 4 ms is relieved** by another goroutine. Clients share the loop, and one user's callback that waited would otherwise stop them all.
- **Readers have a second loop.** Priorities within one would have needed a second epoll set anyway, and each replica keeps only one of the two busy.
- **Small lookups are not answered on the loop.** The goroutine that waits for a read batch answers and writes it, which is the second thread that answers need.

## What each change gained

The loop and [the rule for sending](sending.md) were built together, because the pace controllers read the old writers' timing. **They were not measured apart.**

| Build | Heartbeats | Replicas' cores | Store hosts; load workers | Lateness |
|---|---|---|---|---|
| bf9db47 | 14.7/35.3, 8.5/19.1, 8.0/17.9 | 6.2, 7.6, 7.5 | 7.3 to 8.8; 5.5 to 5.8 | 11, 4.2, 3.4 |
| The loop and the rule (cda67b9), alternately | 8.0/17.0, 7.8/15.5, 7.4/14.3 | 6.3, 6.2, 6.4 | 8.6; 5.6 | 2.8, 2.6, 2.5 |
| bf9db47 again | 8.9/22.4, 7.6/15.0, 7.9/15.9 | 7.4, 7.6, 7.5 | 8.7 to 9.0; 5.8 to 6.0 | 7.3, 4.2, 4.5 |
| All changes (c4549ea), alternately | 6.3/11.2, 6.3/11.4, 7.3/14.4 | 6.6, 6.5, 6.5 | 6.8 to 6.9; 4.5 to 4.6 | 2.1, 2.1, 2.4 |

[The simulator's timers on the loop](../simulator/simulator-cost.md) saved about 1 core of the rest, and raw system calls 1.2 to 1.7. An ordinary one wakes the runtime's monitor, which then
polls every 20 µs. Neither changed the replicas. In the same two sets, `routers`' lookups went from 20.7, 432 and 741 to 9.8, 14.1 and 10.4, against a limit of 10.
The convoy went with the rule that lengthened holds, and then [readers got a lock of their own](../map/read-lock.md).

| Cadence | Heartbeats | Lookups | Replicas' cores | How |
|---|---|---|---|---|
| 1 ms | 11.8/25.9 | 6.9/17.5 | 5.3 | One run each, on 400,000 regions and a busy host |
| 0.5 ms | 10.2/22.3 | 5.6/15.9 | 5.7 | |
| 0.25 ms | 8.6/20.1 | 4.5/14.0 | 6.0 | |
| 0.5 ms (bbf5b6d) | 77.8, 18.6, 11.1 | `routers`: 11.9, 11.1, 10.1 | 5.5, 6.4, 6.5 | Alternately, on the full map |
| 0.25 ms | 14.9, 11.2, 13.0 | `routers`: 30.1, 9.3, 27.1 | 6.7, 6.7, 6.9 | The middle run had a quiet host |

On a quiet host 0.25 ms gains about 0.6 ms at the median and passes `routers`. It costs 0.7 cores in all, and was worse in `routers` on a busy host, so 0.5 stays.
The loser is `experiments/eventloop/quarter-millisecond.patch`.

## What is still above the roofline

| Cores, by `perf`, before raw system calls | Leader | Follower |
|---|---|---|
| Writing clients' sockets | 1.12 | 0.30 |
| Reading them | 0.31 | 0.09 |
| Handling frames | 0.28 | 0.10 |
| Raft, its sockets and the log | 0.26 | About 0.25 |
| Applying; the size index | 0.16; 0.11 | 0.15; 0.11 |
| Lookups, scans and watches | | 0.40 |
| Scheduler | 0.13 | 0.20 |

So the leader is mostly the kernel's TCP, and only fewer messages would help. The other half is fixed. At a third of the load the three replicas still took 3.8
cores, because an entry wakes five goroutines on each, at 60 to 120 µs with cold caches. Fewer entries would trade that for latency.

On a busy host, a heartbeat's median round trip of 5.6 ms was about 0.6 until its sweep had read it, 0.6 until the next entry, 1.7 to commit, 0.2 to apply, 0.6 for its turn among the answers, and
0.4 until the client's sweep. The loop's own alarm was 1.1 ms late one time in ten. That is the kernel's scheduler, and each hop pays it.

## Wrong guesses, and what failed

| Guess | What happened |
|---|---|
| The loop would halve the replicas' cores, as in a probe | A fifth at first. As the machine grew less full, commits came sooner, and entries and messages took part of that back |
| BBR, the machines' default, costs time on small messages | Cubic on the framed sockets: 3.85 and 3.76 cores, against 3.85 twice |
| gRPC's report streams would gain as much from the loop | A third of the load under TLS, on ten busy cores: the leader took 2.6 cores in place of 2.9 for stores on a 10 ms tick, and 3.7 in place of 3.9 for single heartbeats. A message still passes four goroutines. Not kept: `experiments/eventloop/grpc-on-loop.patch`. **gRPC stores were not rerun at the full load** |

## Left

- **`tenfold` misses:** 1,171 ms, and a third of the lookups unanswered, in one void run of 15 s. Its first load took 100 s. [Applying is the serial part](tenfold.md).
- **`rated --secure` misses** in its first window: 119 and 116 ms. It is at 10 to 15 ms from the fourth second, so the suspect is the handshakes of 3,000 subscribers that start together. Nothing bounds those.
- **A split of 16,384 pieces** takes the tree 28 to 41 ms. Cutting it across entries would let readers see half of it, so it was left whole.
- `stampede`'s heartbeats were 91 ms in a run whose simulator was 23 ms late. A round trip of 30 ms between replicas was not run.
- **The code grew.** The client, topology, transports, gateway and replica packages went from 21,664 lines to about 24,800, against a target of 20,500. The loop is 712 of that, and stores' orders most of the rest.

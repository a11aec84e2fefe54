# A busy leader: pings, the pipeline, entries and crowds

This continues [serial-stages.md](serial-stages.md) and [overload.md](overload.md), for all of a heartbeat's path but the state machine. Waits are in ms, and *stolen* is in core-seconds.
*Half* is `tenfold` with half of its stores and rates and a small map, on 16 virtual cores (AMD EPYC) whose host was busy.

## Where the time goes

By `perf`, in *half* at 8ee43060, in hundredths of a core. One run.

| | Leader | A follower | Grows with |
|---|---|---|---|
| Writing answers | 51 | 17 | Messages |
| Reading sockets, and queueing what was read | 36 | 14 | Messages |
| Go's scheduler | 32 | 24 | Entries and read rounds |
| Raft and its sockets | 30 | 18 | Entries and read rounds |
| Writing and syncing the log | 12 | 10 | Entries |
| Decoding, applying and the size index | 44 | 41 | Reports, and entries |
| Snapshots, lookups, scans and the rest | 14 | 58 | |

**An answer takes 16 µs, of which 15 are the kernel's.** Reading a message takes 9, of which 3 are the kernel's. Both profiles are flat, and on loopback the sender also pays for the receiver's TCP.
So `tenfold`'s 62,000 messages a second cost the leader 1.6 cores, whatever Quarry does with them. What can be saved is the cost of each entry.

## Falling behind made the leader slower, in three ways

**Pings.** A call that had waited 80 ms had its way pinged, and again every 80 ms. For 6,000 stores that is more messages than their reports. In a surge on 4,000 stores, sockets took 103 of the leader's 184 hundredths of a core, and applying 15.
Once a leader has answered four such pings, a client now sends one a second, and sockets took 39 of 147. Nothing is learnt later by that, since the other replicas tell of a new leader unasked.
My first version counted every ping to the leader, and then left gateways that were cut off too slowly. Only those that were answered on the way in use count.

**The pipeline ignored queues.** It held 768 KiB, and more for distance and disks. On a fleet at 4 million reports a second, a snapshot took commits to 8 ms at the median and 42 at p99. The leader then saved 2.6 to 3.4 million, with applying two thirds busy.
It now holds 768 KiB and as much more as was applied during the last commit. That needs no clock, grows while commits are the limit, and does not when applying is, so reads wait no longer.
`TestThePipelineKeepsApplyingBusyAndItsQueueShort` has the model. **The fleet was not run again.**

**A small entry drained it.** The limit was in bytes after a large entry, and four entries after a small one. Under a backlog the fair queue's entries are often just small. The count now applies only while under 32 KiB are in the pipeline. This was found by reading.

A surge to 4 million reports a second for 8 s, from 4,000 stores, on replicas of two processors. 8ee43060 took turns with 1f867b8d, which also has a cheaper state machine and simulator, so this shows no change by itself.
The pings alone took one run from 1.73 million to 2.05. In all runs the simulator's stores were late.

| | Before | After |
|---|---|---|
| Saved in the surge, millions a second | 1.64, 1.71, 1.71 | 2.98, 2.99, 2.79 |
| Its worst second after the first | 1.0, 1.1, 1.1 | 2.4, 2.7, 2.5 |
| Seconds until the backlog was gone | Over 5, 4, 4 | 2, 2, 3 |
| Stolen | 10, 5, 8 | 15, 7, 18 |

| Not built | Why |
|---|---|
| A cheaper backlog in the reporter | It was a fifth of a simulated host's time in the surge, at about 200 ns a report. A real store has a few hundred reports a second |
| Separate limits for what is committed and what is not | Proposing is quicker than committing, so each opening would let the larger limit through to applying |

## Fewer entries

Variants took turns of a second within one run of *half*, without snapshots. Figures are medians of eight turns.

| | The three replicas' cores | Heartbeat p99 | Lookup p99 |
|---|---|---|---|
| Before | 5.16 | 7.5 | 8.4 |
| Entries written to followers by the proposer itself | 5.26 | 8 | 7.0 |
| Four processors | 5.24 | 12 | 8.7 |
| **Entries 1.5 ms apart** | 4.78 | 8.5 | 6.2 |
| And the writers' loops 1 ms apart | 4.69 | 7.5 | 6.7 |
| Or the readers' loop 2 ms apart | 4.58 | 10 | 8.7 |
| All of those loops and writes, and entries 2 ms apart | 4.39 | 10.5 | 8.5 |

The waits are within the run's noise, with 45 stolen. What ships gathers after an entry of 12 KiB from 16 messages, which `rated` never reaches, and not when an entry is full. The loop's own timer ends it, just after a sweep.
An entry's answers are also shared evenly among goroutines, at most 36 to each, where the first took up to 60. That was not timed apart.

A store's report on itself now goes over its link to the leader. Among hundreds of stores its gRPC connection had always been closed for idleness, so each report cost a new one: 600 a second in `tenfold`, with handshakes under TLS.
The simulator's stores share their host's client, so **no run shows this**, and it is counted from the code. A tester, which is a model, cost the leader its lead by pipelining such frames, so a connection may have 32 open.

## Slow commits

Four small entries went a millisecond apart, and the fifth waited for the first's commit. They stayed bunched, so a report could wait for two commits. Now 16 may be open, and each waits half a millisecond for every one ahead.
A gateway likewise kept one message unanswered. It now also sends one when 16 requests wait, so the replica still gets a sixteenth of the packets.

Small loads behind proxies that delay the replicas' traffic, for 5 s, three runs each in turn. The gateway's two builds also differ in the pipeline, which that load does not fill.

| | Before | After |
|---|---|---|
| Commits of 18 ms: the wait to be proposed, p99 | 12.4, 12.4, 12.0 | 4.2, 4.8, 4.2 |
| The same: heartbeat p99 | 47, 49, 46 | 43, 44, 44 |
| One gateway, commits of 4 ms: heartbeat median | 12.4, 13.7, 12.5 | 9.5, 9.6, 9.3 |
| The same: lookup median | 20.2, 21.0, 20.1 | 12.7, 12.7, 12.3 |
| The same: the replicas' cores | 1.1, 1.3, 1.0 | 1.6, 1.7, 1.7 |

So the gateway's gain costs half a core, for as many entries and read rounds as a quick network has.

## `crowd`

**It had not got worse.** On a quiet host v0.7.0 had 37, 26 and 26, and 8ee43060 had 32, 26 and 26, in turns. The 80 and 160 of [leader-stalls.md](leader-stalls.md) came with the stolen time.

The slow seconds are those with a collection on the leader, which takes a third of a core-second: 29,000 stacks are two fifths of it. With a light load of heartbeats that costs 3 ms. In `crowd` the leader already takes 5.2 of its 8 cores, and then has none left.
Variants took turns of a second at full size, in six runs. A collection was forced in each second, or in none. Figures are each run's median second, less a run with 23 stolen.

| | With a collection | Without | The leader's cores, with |
|---|---|---|---|
| Before | 25.5, 23.5, 26, 23.5, 26 | 18, 17.5 | 5.5 |
| Twelve processors | 31.5, 29 | | 5.6 |
| Heavy readers held during it | 22, 17.5 | | 5.4 |
| A quarter of the readers' share | 21, 24.5 | 16, 14, 14.5 | 5.0 |
| Both of those | 22, 18.5, 20.5 | | 4.9 |
| A quarter, and a quarter of the floods' window | 21.5, 18, 19.5 | 17.5, 15, 15 | 4.9 |

So readers now pay eight times over whenever more than half of the leader's processors are running, which they all are in a collection. That stands for both the hold and the smaller share, and costs a leader with room nothing.
A heap past 256 MiB also gets less garbage, down to half its size.

**Whole runs were worse with that.** Servers of 8ee43060 and 7e46513c took turns for 20 s under the later simulator. All runs were void.

| | Before | After |
|---|---|---|
| Worst window | 78, 32, 27 | **131, 82, 43** |
| The second window | 25, 26, 18 | 36, 26, 29 |
| The fourth second | 143, 51, 34 | 209, 160, 75 |
| Stolen | 39, 22, 1 | 59, 1, 2 |
| Largest replica, MiB, of 1,536 | 1,625, 1,620, 1,633 | 1,363, 1,400, 1,378 |
| The replicas' cores | 9.5, 9.7, 10.0 | 8.1, 8.8, 8.8 |

The fourth second is when gRPC connections that still wait to be set up pass their patience of 3 s, all at once, and a smaller share leaves more of them. That is my reading, and the turns above could not show it.
The later seconds are worse too. More collections may be why, or the wider pipeline, or the state machine's changes: none was timed apart. The last two changes were taken back, and are kept as [give-way-early.patch](../../experiments/readbudget/give-way-early.patch). `crowd` was not timed after that, so it may still be worse than before.
Next I would let late connections in at a steady rate, and take back the smaller garbage by itself.

## Where it stands

*Half* for 12 s, on the same two builds with their own simulators, in turn:

| | Before | After |
|---|---|---|
| The log, busy | 53%, 56%, 54% | 29%, 33%, 37% |
| Answering | 44%, 49%, 48% | 25%, 28%, 31% |
| The replicas' cores | 5.5, 5.7, 6.0 | 4.9, 5.8, 5.3 |
| Worst window | 7.5, 13.0, 9.7 | 12.4, 7.5, 13.6 |

**`twentyfold` still misses.** In one void run of 20 s on 32 cores, with 6 stolen, it saved 3.9 million reports a second, with windows of 795 and 1,524. Applying was 79% busy, the log 58% and each loop 55%.
The machine was full: the replicas' threads waited for 8.5 cores, and the stores were 618 late. Whole `tenfold`, `rated --secure`, `takeover`, `third` and `hot-writes` were not run for this page.

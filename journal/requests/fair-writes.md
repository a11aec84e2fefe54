# Sharing the write path among stores

At 8bd4cbb one store that flooded full messages put good stores' p99 at 300 to 1,000 ms, and had them refused. There
was one FIFO queue of 16 MiB, the log took 4 MiB ahead of the applier, and a message was one command whatever it held.
The figures below are single 10-second runs of the files in `bench/crowd`, on 18 cores of a shared machine. The options that
lost were argued, not built.

## The order of the log

What delays a heartbeat is the work that entered the log before it, so the choice has to be made before the log.

| Option | Verdict |
|---|---|
| A limit on each store's bytes in the one queue | Refuses the right store, but a good report still waits behind 16,384 full ones: 23 ms |
| Deficit round robin for every message | Fair, but the total in flight must then be small, and at two million heartbeats a second or on a slow network it cannot be |
| A window for each store | A flood's share then depends on the RTT, and on a fast disk it still takes most of the applier |
| **Light messages bypass; heavy stores take turns within a window, each with a token bucket** | Chosen. It is the split of sparse and bulk flows that fq_codel makes. The usual path gained one map lookup |

- **Cost** is bytes, plus 8 for a report and 48 more for one with keys: about 10 ns of applying for each unit.
- **The bucket applies only while another store is light**, so a lone first load gets everything. Setting up two million regions
  took 14.7 s, against 17.8 and 19.5 s for other workloads of that size before.
- **A long message is sliced**, so its reports have several positions and its answer the last. A message that the Go client
  could send is never sliced, and its position stays exact.
- **A split cannot be sliced.** One of 16 MiB still stalls everybody while it is synced and applied. A second bucket makes that
  rare. Staging a split over several entries would remove the stall, and needs a new command.
- **A connection keeps its account while that is busy.** That keeps its messages in order, and without TLS it is
  all that stops a sender from naming a different store in each message.

## Refusing is work too

A refused message has already been read. Hundreds of connections with 16 MiB each would be gigabytes, and a sender that
retries at once would keep cores busy reading. So a message of over 64 KiB is read only once it has room, and a store's
refused bytes are paced at 16 MiB a second, by not reading its connections. The first version had no cap on that debt, so a
flood on ever new connections would have left its store paused for hours. It is now 5 s.

A gateway does the same, with a count for each store. A message of over 256 KiB goes on a connection of its own, after the
client's earlier ones are answered and before its later ones are sent, so it neither blocks the shared one nor is overtaken.
Lookups are counted apart, so that they cannot fill the room for reports.

| Beside 200,000 heartbeats a second, replicas on 4 cores | Heartbeat p50; p99, ms | Peak MiB | The flood's reports a second |
|---|---|---|---|
| Nothing | 1.22; 3.3 | 610 | |
| `flood` (gRPC; an earlier build, and another minute) | 1.3; 4.64 | 644 | 83,558 |
| `flood-framed` | 1.34; 4.35 | 652 | 83,558 |
| `flood-gateway`, with no quiet run through a gateway to compare | 2.27; 6.3 | 630 | 83,558 |
| `flood-framed` with `key_bytes` 480: messages of nearly 16 MiB | 1.23; 7.07 | 761 | 6,554 |

The last two ran twenty minutes after the first. **With the longest messages the aim of 2 ms is missed**, by 1.8 ms against that quiet
run. It had a sync of 40 ms, and was not profiled.

Ten flooding stores were tried only at a tenth of the size on busy cores, where the runs were void. Through a gateway, and
with messages of 16 MiB, there was no election and the peaks were 335 and 579 MiB. With the long messages only seven of the
ten were answered in 8 s: two or three fit in the queue, and who gets in next is chance.

## The reporter

`released` held a tag for every report superseded in an outage. They are now answered at once. Reading the code for
why an overload might outlast its cause found two more things, neither measured alone:

- A backlog was coalesced only after a failure. A leader that is slow and refuses nothing left each reporter to grow to
  262,144 reports, all of which were then sent. It is now coalesced after a second behind.
- Eight whole superseded reports were kept for each region. Past 4,096 in all, one is.

Coalescing frees nothing while the backlog is shorter than a store's period. It now skips both copies in that case, but still builds its map.

## Stores on plain gRPC

Reports are transcoded from protobuf's bytes into the log's encoding with no allocation, and a stream has a ring of
slots in place of a future for each message. In a profile of `grpc-10ms` after that, Quarry's receiving and answering was
under a fifth of the leader's 4.4 cores, and system calls were 38%.

A gRPC client estimates bandwidth by sending a ping whenever data arrives and none is outstanding, so each answer cost
a further packet each way. The server cannot turn that off, but it can be slow to acknowledge: 100 ms, on a connection with a report stream.

| Run | Heartbeat p50; p99, ms | Leader's cores | The simulator's lateness, ms |
|---|---|---|---|
| `grpc-10ms`, before pings were delayed | 12.5; 32.5 | 4.5 | 7.9: void |
| `grpc-single`, the same | 32; 83 | 4.7 | 11.9: void |
| `grpc-10ms`, after | 3.8; 13.6 | 3.9 | 2.4: void |
| `grpc-single`, after | 26; 91 | 4.8 | 6.7: void |

**The targets of 10 and 20 ms are missed in these runs**, the second by far. The machine's other load differed between them, and the simulator's gRPC stores took seven cores of the same 18.

### Whose delay it is

The simulator's stores now write HTTP/2 themselves (`sim/grpcreporter/call.go`), and ping as grpc-go does. I had guessed
that this would save a third of their CPU time. It saved 5 to 15%: stores on frames take nearly as much, for system calls and waking threads.

What mattered more was keeping the simulator off the leader's cores. These are single 6-second runs with a tenth of the regions, each
reporting every second, on 18 cores of a busy machine. "Apart" means that the leader had its cores to itself, and all else
the rest. Half is 100,000 heartbeats a second from 300 stores, and a leader with 4 cores. Each cell has the
heartbeat p50; p99 in ms, the leader's cores, and the simulator's lateness in ms. Past 2 a run is void.

| Stores | Full, together | Full, apart | Half, apart |
|---|---|---|---|
| Every 10 ms, grpc-go | 4.5; 16.5, 3.8, 3.3 | 2.8; 21.0, 4.2, 8.2 | 1.7; 9.2, 2.5, 0.8 |
| Every 10 ms, own HTTP/2 | 5.6; 21.1, 4.2, 3.0 | 2.3; 12.7, 4.6, 3.7 | 1.3; **4.0**, 2.4, 0.5 |
| Every 10 ms, frames | 3.9; 24.6, 3.2, 3.0 | | 1.3; 2.8, 2.4, 0.5 |
| Each alone, grpc-go | 21.6; 66, 4.7, 7.0 | | 6.5; 17.8, 3.4, 1.9 |
| Each alone, own HTTP/2 | 19.2; 51, 4.9, 4.0 | 8.3; 30, 6.9, 10.4 | 8.8; 18.7, 3.5, 0.8 |
| The same, reads up to 7 ms apart | 22.4; 66, 4.6, 4.3 (always paced) | 7.9; 26, 5.6, 13.3 | 6.0; **14.0**, 3.0, 1.3 |
| The same, 9 ms and half the shared rate | | | 6.7; 17.3, 2.8, 1.3 |

Fewer threads for each store host did not cure its lateness. Full and apart, with two threads and with one, the p99 was 12.2 and 26.4 ms
at 10 ms, and 27.9 and 34.8 for each alone (111 with two and no pacing). The stores were 4 to 15 ms late.

**Neither target is shown at the rated load**, where every run was void. Both hold at half the load on half the cores.

- **Serving reports on the HTTP/2 framer was not built.** Frames bound what it could gain, and at 10 ms they took 1 to 24%
  less of the leader. It would share header compression and flow control with grpc-go on the same connection.
- **Coalescing reads was chosen** (`port/reads.go`). With each heartbeat alone the leader is nearly out of cores, and its reads take
  more time than its writes. Pacing saved 14 to 19% of its CPU time, and cut lookups' p50 from 4.5 to 1.9 ms at half the load.
- **Only a busy port paces**, so a client that waits for each answer is not slowed on a quiet one. The first version always did.
  On a busy one, other calls on a frequent sender's connection wait up to 7 ms too. A store on a 10 ms tick never waits.

Pre-encoding answers was left out: marshalling is 2% of the profile. The goroutine that sends answers stays, because
`SendMsg` blocks on a client that does not read.

## The flood test

`TestFloodOfReportsDrainsUnderOneLeader` could not be made to fail under `-race` with its data in memory: 27 runs of the old
code and 15 of the new all passed, with up to five copies on two cores. So **its cause is not proved**. The
one failure with a log ([elections.md](../consensus/elections.md)) was a handover for a write that took half a second, and in this
test the log now has 1 MiB in flight where it had 4. Its hundred reporters are one store, so it now draws about four times the refusals.

With its data on a disk it was then seen to lose its leader about once in four, with no log. It passed the 29 runs made to catch
that, so the cause is still not proved, and a test that fails now shows its replicas' log. Reading the handover found one more way to it. When a shared
disk stalls, a follower that has finished one more write than the leader is ahead for the whole stall. Its own writes must now go
on too. `TestALeaderStaysWhenTheOtherDisksStallJustAfterItsOwn` fails without that.

## Three other tests that failed under load

| Test | Cause |
|---|---|
| `TestReporterKeepsTheNewestReportThroughAnOutage` | An expired lookup counted as `DeadlineExceeded` only if its caller noticed before the retry loop did. 6 failures in 300 runs on two crowded cores, and none after. My first guess, that a report put back after a failure could escape coalescing, was a real fault but not this one |
| `TestAStoreThatRestartsElsewhereFencesItsOldProcess` | Probably that gRPC sees a deadline pass before the context ends, and a try in between replaced the cause. It did not fail by itself in 39 runs. The test now forces that order |
| `TestRouteCacheCatchesUpWithWhatItMissedWhileItsReplicaWasDown` | By reading, the test. A late update could drop the route, so a lookup gave the new leader before the watch had caught up. It now waits until the route is sure to stay |

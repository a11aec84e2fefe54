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

Pre-encoding answers was left out: marshalling is 2% of the profile. The goroutine that sends answers stays, because
`SendMsg` blocks on a client that does not read.

## The flood test

`TestFloodOfReportsDrainsUnderOneLeader` could not be made to fail under `-race` with its data in memory: 27 runs of the old
code and 15 of the new all passed, with up to five copies on two cores. So **its cause is not proved**. The
one failure with a log ([elections.md](elections.md)) was a handover for a write that took half a second, and in this
test the log now has 1 MiB in flight where it had 4. Its hundred reporters are one store, so it now draws about four times the refusals.

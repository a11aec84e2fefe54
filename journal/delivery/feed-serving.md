# Credit, one memory limit, and pages of the past

Unless stated, figures are single runs on cores shared with other work, at load averages from 30 to
170 on 32 cores. The simulator voided most such runs for its own lateness. Memory and counts can be
trusted; times are upper bounds.

## The problem

A subscription had a socket, a goroutine and a timer, and borrowed a buffer of whatever size its next
block needed. 3,000 gRPC subscribers that rewound took over 10 GiB, and 200 that stalled on one 8 MiB
value took 1.6 GiB. History and contents were read in turns for the whole server, two and four, with a
deadline of a minute. So a dead store took every turn, and a longer read was tried again for ever.

## One connection, with credit

One goroutine serves all the subscriptions of a connection. In each round those that are up to date get
a message; between rounds those with a backlog take turns. The client always reads the socket, and credit
bounds what that can bring, so silence means the server and can be judged in 1 s, not 2.5. A window starts
at 64 KiB, since 20,000 may go unread, and doubles only for a reader that drained it and had to wait.
A resolved timestamp alone takes no credit and replaces the one before it in the client.

An idle subscription used to search every new block. Now a connection keeps its subscriptions in key
order and merges them with the blocks. `go test ./internal/feed/changelog -bench Round`, 60,000 narrow
cursors and 20,000 writes a second, the busy ones' reads included:

| | For each cursor and round | A round of 75 ms takes |
|---|---|---|
| Each reads for itself | 1,883, 1,683, 1,740 ns | 101 to 113 ms |
| Swept together (ships) | 108, 124, 105 ns | 6 to 7 ms |

## Who waits when memory is full

A single semaphore over all buffers keeps the limit, but those who stall fill it and everyone else
waits. That was reasoned, not built. Instead each kind of buffer has its own share and its own way out:

- **A small send buffer is paid for on admission,** so a message never waits for memory. Wider ones are
  lent while they last.
- **A large value is sent from its block,** and counted once. Over gRPC a codec passes the log's bytes
  through, and learns from the buffer's release when they have been written; a stream has one message in
  gRPC's queue, or one part of a long one ([SU1](../bugs/SU1-CA9-SU6.md)). Parts are copied one by one, so the block is kept only while nobody else wants the room.
- **A page of the past can always be dropped,** because its reader's place is a key and a timestamp.

The reserve for the frontier and relays is stated, not enforced. Go's collector is given seven eighths of the limit.

## The past in key order

The old rounds were sorted by time, so a whole window had to be read before any of it was sent. Pages are
in the stores' order and go out as they come. The price is that history resolves only at a window's end.
Short windows would each visit every region, so the first is the whole gap, and it is halved when it
proves large. Pages are shared by exact question, with times rounded to a second. **Subscribers with
different ranges do not share, even if the ranges overlap;** the old rounds could.

## The rows

The workloads are in `bench/feeds`. Only the first run here was not void.

| Workload | Server's peak memory | Subscribers of healthy ranges |
|---|---|---|
| `dead-store-readers` | 66 MiB | Delivery at most 67 ms, lag at most 207 ms |
| `long-history` | 109 MiB | 88 and 226 ms |
| `stalled-on-large-value` | 189, 244 MiB | See below |
| `grpc-rewind` | 434, 389 MiB | **Missed:** delivery at most 9.3 s, then 1.0 s with a process of their own. The 3,000 had not caught up after 24 s |

In `grpc-rewind` the server used 1.2 cores of a machine that had none to spare. Holding all backlogs to 20,000
messages a second was tried, on a shorter rewind. It gave 1.4 s, with the server at 0.46 cores, and was dropped.
The server was a cause, and is mended: see [feed-pacing.md](feed-pacing.md).

One server with 120,000 narrow subscriptions and 20,000 writes a second, on 18 cores, took 578 MiB and 2.6 cores.
Delivery p99 was 148 ms. **Their resolved timestamps took 7 s to start,** which failed the run; lag p99 was then 254 to 281 ms.

**A resolved lag p99 of 150 ms on `rated` was not reached.** With a few connections for all subscribers, and before
capture was sharded, it was 154 ms. With a connection each, a round is 75 ms, on top of the stores' tick of 100.

## What failed

- **Deleting the TCP pacer.** See [feed-network.md](feed-network.md#with-credit).
- A slow gRPC reader made no progress at times. Its keep-alive was counted from the start of the last
  send, so one was due at once, and its page was dropped again while that went out.
- The client checked its placement at any batch. A move starts from the last resolved timestamp, so shards
  that changed hands could have restarted a long read each time. It now moves only at one.
- **Contents that ended in a large value lost changes.** A value sent in parts carries no resolved timestamp, so the
  contents' end went out after the next live changes. The Go client took those to the last key for repeats, and dropped
  them. It was found by reading; no test had a large value last. The end is now sent before anything else.
- With 400 subscribers resuming on 8 MiB values, eight healthy ones were 1.2 to 4.9 s late, and the server
  was suspected. They shared the simulator's processes with the 400. A `quarry watch` in its own process, in
  the second of those runs, was never more than 223 ms stale, against 150 to 200 before the values came. The client did waste memory:
  it grew each value part by part, and now allocates it once.

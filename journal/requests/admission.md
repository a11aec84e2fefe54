# Admission: credit for each connection, and what `crowd` still needs

## Credit in bytes

A framed connection had a channel of reservations for writes, a semaphore for reads, and other numbers in a gateway. Each waited on the connection's goroutine, which
[a loop](event-loop.md) cannot. It now has credit in bytes for reads and for writes, the same in a replica and a gateway, and is not read while it has used either up.
The weight travels in the request's ticket, so an answer needs no table. Rounds no longer grow with their wait for the tree, and holds no longer with being overdue.

**One way to admit was not reached.** The intake, the fair queue, slices, and the read budget's virtual time and prices are still there. The alternatives had already been
measured or argued, and lost: a limit on calls at once [took heartbeats to 53 ms against 19](read-budget.md), and a window for each store [gives a flood more the faster the disk is](fair-writes.md).

## `crowd` misses

Its heartbeats were at 107 ms, and a replica at 1,751 MiB, in a void run of 15 s on 32 cores. On a smaller map the leader allocated about 140 MB a second, with no one
source over a fifth, and collected every 2.3 s. Each collection took 105 to 180 ms, of which 350 to 515 ms of CPU were assists: every goroutine that allocates
must first help, and gRPC makes one for each call.

| Remedy | Result |
|---|---|
| Start collections early, and serve only light clients during each | Assists fell to between 20 and 90 ms. On ten cores heartbeats were 92 and 167 against 184. On 32 they were 118 against 107, and lookups 561 against 54, in 1,529 MiB. Not kept: `experiments/readbudget/hold-heavy.patch` |
| A window of 32 KiB for heavy stores, in place of 256 | With only the floods, on ten busy cores: 34.8 and 27.4 against 29.1 and 17.8. Without floods, 9.8. Not kept |

I had guessed that assists were the whole cause. But the median heartbeat is 19 ms in `crowd` while the median lookup is 7, and floods alone raise heartbeats and hardly lookups.
That points at the log, which floods fill with 20 MB a second, and at the snapshots that follow. It was not confirmed.

## Readers give way to congestion

Once reads took no lock, the abusers of `crowd` were run in groups, beside 100,000 heartbeats a second on a tick and no feeds, on 14 busy cores. With all of them the median
heartbeat was 5 ms, and nearly every second had a collection of 100 ms. Assists took three cores meanwhile, the collector's own workers two, and the load five, of the leader's eight.
Go has no priorities, and hardly polls the network while every core is busy.

So before a round that has a large job or a gRPC call, the leader asks the runtime how many goroutines are waiting for a core. Past eight, or one for each core, those count eight times.
Unlike holding heavy clients, that stops nobody, and needs no guess at who is heavy or why the cores are short. Each row is one run of 16 s. Only the factor of 8 was tried.

| | Heartbeat p99 of the median second; of the first, ms | Seconds over 20 ms | Abusers' sizes a second |
|---|---|---|---|
| Before | 50; 49 | 14 | 10,600 |
| Long buffers are kept across collections | 55; 106 | 15 | 10,400 |
| And whole rounds count eight times, on every replica | 12; 34, and 14; 60 | 2 or 3 | 4,000 and 3,800 |
| **Instead only large jobs and gRPC's charges do, on the leader** | 15; 62 | 3 | 5,700 |

- **The worst window still misses.** In three runs each, alternately, heartbeats had 59, 58 and 40 ms before, and 28, 21 and 41 after. Lookups had 41, 35 and 35, against 22, 9 and 20. All six were void, the simulator 2.6 to 4.2 ms late.
- **The cost** is that a crowd gets about half as much, and its watches a third or less. The last row ships because it leaves routers on frames and all followers alone.
- **Less garbage alone gained nothing.** Collections came every 1.7 s in place of 1.2. What is left is spread over gRPC's calls and answers.
- **The first second is often the worst**, while 5,700 connections open and the heap grows fivefold. `crowd` itself was not run with this.
- **`grpc-single` is unchanged.** At half its size a third of the leader's time is system calls, and Quarry's own receiving a twentieth.

Long reads and long reports now wait for memory in one kind of `budget.Room`. The three things that close a connection to make room were not joined: the lobby goes by age,
a pool by size, and the budget spares writers. Accepting faster would shorten [a dialling store's wait](../bugs/KB15.md), but also its time to report before it is closed again, so that was not built.

## Connections that carry nothing

A connection was given up after 10 s of silence, which was also a call's timeout. It is now given up when a ping on it has had no answer for half of the timeout, on frames and on gRPC.
A quarter would have redialled a frozen leader twice in 5 s from every client. The time doubles with each connection given up in a row, in case the server is only slow.
My first version doubled it with any failure, so a new client could still time out. That showed only under the race detector on a full machine.

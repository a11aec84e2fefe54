# Attaching beside live events

The problem: the capture was right, and collapsed at full size. Attaching a million regions took 13 s
in `rated` and never ended in `firehose`, and in a takeover resolved timestamps stalled.

Every figure is one run, on 14 to 32 cores of machines that were overloaded by other work. Every
simulator run was void for the simulator's own lateness. They show causes, not capacity.

## The causes

A log of each half second's offers, scans, queued answers and waits for the lock found more than
profiles did, since much of the time was spent waiting.

| Cause | Cure |
|---|---|
| A relay's one reader queued for the lock at each batch, behind hundreds of scans | Batches go to an inbox that the next holder empties first. One goroutine does all the scans' work |
| Each Leave searched every deposed store's list of lost ranges: 7.5 s of CPU with 120 of them. Their return stopped live events for 14 s | Past 64 ranges the list becomes a flag, and the store is asked what it owns if it ever ticks |
| While any key was attaching, each live change looked up its piece | Only a change whose own key awaits a scan does |
| After 5 s an attach turned to listing first, which doubled its work | Keys stay fresh until they are attached |
| Under writes, answers were not merged in key order, as they were full or had kept events | Kept events that an answer cannot need are dropped, and all long answers are merged |
| `Progress` walked every piece, and searched the holds for each | A zone with over 128 lagging pieces is one mark, without a walk |

The key map's tree also compares 24 inline bytes before it follows a pointer. That was not measured alone.

## How long a turn is

| Turn | Result |
|---|---|
| 1 ms | Scans starved: 20 to 30 a second in a takeover, while offers came at 80,000 |
| As long as it was waited for, 1 to 25 ms | The scans' goroutine worked for 4.2 s of a 14 s recovery |
| 10 to 40 ms, with an inbox of 1 MiB | The full inbox throttled live events: attached ranges were 3.0 s late at 200,000 writes a second |
| The same, ended by a backlog of 1 MiB, with an inbox of 4 | Chosen |

## Results

`BenchmarkAttachBesideWrites` attaches a million regions beside another million.

| | Attach | Attached keys' worst delivery | And worst resolved lag |
|---|---|---|---|
| 1,200 writes a second, before | 1.6 s | 331 ms | 677 ms |
| With turns of 1 to 25 ms | 1.9 s | 181 ms | 280 ms |
| 200,000 a second, before | No result in the 50 s allowed for both rates, nor with turns of 1 to 25 ms | | |
| Now | 3.2 s | 126 ms | 197 ms |

**The aim of about a second is missed.**

| `takeover` at full size | Resolved lag p99, against a limit of 8 s |
|---|---|
| With the inbox, before the lists became flags | 60 s, and never drained |
| Turns of 1 to 25 ms, shortened to 40 and 38 s | 15.5 s; 32.0 s with the simulator 2.5 s late |
| Turns of 10 to 40 ms, shortened to 40 and 30 s | 13.7 s; 14.3 s with the simulator 1 s late |
| Now, shortened to 24 s | 14.4 s, with the simulator 0.7 s late |

**The limit is missed.** The stall is gone: in the last two runs lag was back near 230 ms before the old
owners returned, and their return raised it to 424 and 373 ms. But recovery takes 14 s, and changes
were up to 9.4 s late meanwhile. How much of that is the overloaded simulator's is not known.

A region that is taken over costs about 13 µs of one goroutine: 2.5 for its offer, 5.6 to ask for it and
4.2 to apply the answer, mostly in cache misses. For 400,000 that is over 5 s, so the limit leaves little
room even on quiet cores. Asking for offered ranges in merged key order, or a frontier in parallel parts,
is the next thing to try.

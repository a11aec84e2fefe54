# A cheaper and steadier simulator

## The problem

Most runs were void, and the simulator was the largest part of the tail of `tenfold`, `hot-writes` and the takeovers. It had to do the same work, through the same libraries, with the same checks and clock.

*Shared* figures are from 24 cores of a virtual machine whose other work ran at idle priority, with data in memory. Each is one run. Waits are in ms.

## The coordinator

A takeover of 400,000 regions cost it 26 core-seconds, or 65 µs a region, and its rounds fell 4.5 s behind. While they are behind, every ledger keeps its reports and goes through them all in each round.
In `tenfold` its heap grew by 1.4 KB a change, and it collects on one processor, so the last collections held its rounds for 2 to 4.5 s.

The limit is a few cache misses for each region's history and for each watch, and the 15 decodings that the workload asks for: about 10 µs.

| Change | By itself |
|---|---|
| The history sorts open lives by their keys, and works only on the groups in which one has changed. Keys that start a slot are not stored | `BenchmarkTakeovers`: 14.4 µs a region to 6.0. In a takeover of 600,000, 13.4 core-seconds to 6.3 |
| Settled lives are packed, in pages without pointers | 560 bytes each to under 84 ([KC23](../bugs/KC23.md)). With three quarters of `tenfold`'s changes for 50 s, the last collections took 0.2 to 0.6 s |
| The watches' updates are checked in order of arrival, and their changes 256 at a time. A life knows its row | 5.7 core-seconds to 2.6 |
| A row goes with its ID's last life | Not timed. The table had grown with every split |
| The client decodes short fields in line, and a region's keys share an allocation | `BenchmarkDecodeWatch`: 0.80, 0.96 and 0.76 µs against 0.57, 0.62 and 0.54 |

**One rule was dropped:** that a life ends another of its ID though they share no key. A simulated region's ID stays with its end key, so that cannot happen, and the index of IDs was a third of the memory.
`TestTheHistoryEndsEachLifeAsAComparisonOfAllPairsDoes` is new, and passes on the old history and the new.

What is left is mostly decoding, collecting its garbage, and gob. In `third` on 24 cores the rounds still fell 5 s behind.

## `hot-writes`

**It ran on 85 load workers.** Each narrow subscriber was taken to cover the hot keys. They took 9.8 GiB, and 38 of their threads waited for a core, since all woke at each delivery. There are now 9.

**A move copied all of a region's history,** as one message for each version, so the hosts' work grew with the length of the run. That is why its second window was always the worse.
A host now says how much it has kept from the region's last stay, and gets the rest as it lies on disk. Moves are as many as before.

| Shared | Heartbeats, worst window | Stores late | Lookups | Load workers' cores | Hosts' cores |
|---|---|---|---|---|---|
| Before, 15 s | 32.6 | 19.2 | 170 | 7.3 | 6.3 |
| Both changes, 30 s | 6.4 | 2.9 | 10.8 | 3.8 | 6.6 |

The two were not timed apart.

## Who goes first on one machine

Feed servers and subscribers wake in bursts. The kernel lets such a thread interrupt a store's or a replica's that has had more than its share, and it then keeps the core for up to 4 ms.
These took turns of 2 s in one shared run of a steady load. Each figure is the median second's p99.

| Feed servers and subscribers | Stores late | Heartbeats | Lookups | Delivery |
|---|---|---|---|---|
| As any other | 2.3 | 4.6 | 9.7 | 43 |
| **In the batch class, which never interrupts, and gets the same share** | 1.6 | 4.1 | 8.8 | 45 |
| And at nice 5 | 1.5 | 3.7 | 8.3 | 48, and 78 in a quarter of the seconds |

Nice was not kept, [as before](simulator-stalls.md#takeovers): it takes the feeds' share. Clients that call back to back are left alone, since they would call less often, and so is a feed server that has been restarted.

The leader also lost all its own cores on a full machine. It now keeps its share of them, which it would take from the others anyway. That was not timed by itself.
**Both are placing, and neither makes the servers quicker.** A comparison of two builds, each under its own simulator, includes them.

## Store hosts

At three quarters of `tenfold`, with 6 million regions, no step of a host was over 9 ms late in 50 s. Heartbeats had 7.7, and the stores' lateness 2.1. Each store's report to the leader walked all of its host's reporters, which took 3% of a host. They now share that walk.

To find the rest, each host noted what its loop did while a tick was over 1.5 ms late, which 3% were. Each host had one variant.

| Of a late tick's 2.5 ms | |
|---|---|
| Sending earlier heartbeats, though a tick needs under 0.1 ms of processor | 0.8 |
| The loop woke after its alarm | 0.45 |
| Reading answers | 0.35 |
| Late reports, tasks and timers | 0.5 |
| The host's lock; passing work to another thread | 0.13; 0.14 |

| Variant | None | Work stays on the loop | Jobs give the lock up every 4 items | The loop rests less | Three processors | The first three |
|---|---|---|---|---|---|---|
| Stores late | 2.8 | 3.2 | 2.6 | 2.8 | 3.4 | 2.5 |

None was kept. **No one part holds a host. Its threads wait for cores,** 0.4 of them for each core that it uses.

**Wrong guess:** that the ledger's growth, or a host's own collection, makes its long stalls. None came once the coordinator kept up.

## What stands in the way

- **A fifth of a host at `tenfold` is waking threads,** about 16 times for each handover between hosts. Handovers as steps of the event loop would save about a core of 24, and lengthen the loop's work. It was not built.
- **The first 50 ms of a load** have stores up to 17 ms late, as every connection and buffer is used for the first time.
- **Fresh memory.** On these machines the first touch of a huge page takes 2.6 ms, and up to 6.

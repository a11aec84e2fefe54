# Where a resolved timestamp's time goes

## The problem

At a million writes a second, [the pump](../../experiments/pump) had a worst lag of 368 to 442 ms, where v0.7.0's servers had 261 to 349. The aim is 300. It had not been traced.

## The hops

[A patch](../../experiments/ingest/trace-hops.patch) logs how old each timestamp is at each hop. These are single runs of c41831a5, in ms: the median, and the worst process's p99.
The pump had eight servers on 16 cores, and all else on 8, of a shared machine. Its writes commit at once. The simulator's stay open for up to 100 ms, and it ran a twentieth of `ingest` on four cores, with each store as busy as in the whole.

| A timestamp's age when | Pump, a calm second | Pump, the load's first second | Simulator |
|---|---|---|---|
| Its store ticks | 2; 17 | 2; 39 | **20; 92** |
| The relay has it | 2; 16 | 3; 81 | 20; 92 |
| The capture has it | 5; 18 | 9; 112 | 21; 84 |
| The frontier has the slowest store's | **112; 130** | 119; 292 | **148; 204** |
| It is sent to a narrow subscriber | 115; 135 | 122; 227 | 134; 175 |
| That has it | 117; 135 | 134; **473** | |
| That has the next | 153; 176 | 172; 506 | |
| It is sent to a subscriber to every key | 115; 131 | **351; 523** | 137; 175 |
| That has it | 122; 138 | 373; 539 | |
| That has the next | 135; 157 | 387; 546 | |
| **Lag, p99** | 174 and 178 | 482 and 570 | 219 |

A narrow range waits for fewer stores than a server does. Sealing the log takes under a millisecond, and merging about 7.

**The limit** is the tick's 100 ms, since some store is always about to tick, and a round of 37: about 140 ms. A write that stays open for longer than a tick adds the difference.
So a calm second is within 1.3 times of it. The rest is the relay's beat and the seal's. Two things stood out.

## A tick that stopped short stood until the next

[A busy store's tick](ingest.md#the-causes) stops at its oldest young write, so lag was the tick's interval *plus* that write's age. The store now promises the rest as soon as those writes are finished, which makes it the longer of the two.
In the simulator's run that alone took the p99 from 219 to 169 ms.
At 400,000 writes a second on 24 shared cores, the median second went from about 240 to 210, in one run each. But in the new build's run the shards were cut once more during the load, with 388 MiB of history read, and its worst second had 598 against 276.
It costs one more event of 19 bytes in each interval, which shares a write with the commits.
A feed server counts a store's ticks to tell when a rival has been silent, so beside a busy store it may say so twice as soon. Stores could always tick as often as they liked.

| Not built | Why |
|---|---|
| Hold the whole tick back until those writes are finished | The wait moves from one tick to the next, and the sum is the same |
| Announce the few oldest writes, and stop at the next | 2.4% of the writes would be announced, for about a quarter of a core |
| Tick twice as often | Twice the timestamps and packets, for idle stores too |

## The worst second was the subscribers' own process

In every run it was the load's first, in which the writes go from none to a million a second. The servers were on time, and the narrow subscribers read late.
The pump has their 1,000 clients in one process. Its heap went from 55 MB to 300 or 500 in 300 ms, with four collections, and each new page costs 2 µs on these machines.
That is the pump's doing, so `-warm` now gives that process its memory first. These are single runs on the shared machine.

| Servers | The first second's lag, ms | With `-warm` |
|---|---|---|
| v0.7.0 | 599 | 271 |
| c41831a5 | 487 to 621, in five runs | 263; 317 |

**So v0.7.0's servers were no better here.** These are on 32 quiet cores, in turn, with seeds 91411 to 91413. The pump's writes leave no tick short, so no change that ships should show, and none does.

| The worst second's lag, ms | c41831a5 | With this release's changes to feeds, and the last patch below |
|---|---|---|
| As before, 2 s | 2,055; 305; 369 | 427; 275; 467 |
| With `-warm`, 7 s | 2,162; 232; 173 | 247; 211; 260 |
| The servers' cores in those | 15.2; 13.1; 12.9 | 13.6; 12.3; 12.7 |

The first pair of runs was the machine's first work, and was not traced. **The aim of 300 is met only with `-warm`,** and that changes the pump, not the servers.

| Tried | Result |
|---|---|
| [Connections share their read buffers](../../experiments/ingest/shared-read-buffers.patch), which were half of that growth | 1,190, 988 and 1,158 ms, against 1,068, 906 and 759, on a busier machine. A reader that waits for the collector keeps its 256 KiB, so the heap doubled |
| Early rounds stop within 15 ms of a surge, and not 250 | 618 and 809 ms against 621 and 521, and warm 307 and 420 against 263 and 317. Dropped |
| [A feed that becomes heavy leaves its proxy at once](../../experiments/ingest/heavy-feeds-leave-at-once.patch), and not after two reviews of 200 ms | The table of hops seemed to ask for it. But once warm, such subscribers' first second had a delivery p99 of 213, 133 and 139 ms, against 163, 143 and 142, and as many repeats. Taken out again |

## What stands in the way

The servers take 13 cores for a million writes, and [no part is over a quarter of that](ingest.md#a-million-writes-a-second). A surge from nothing also has each touch 370 MiB of new memory in 3 s.
On one machine the simulator cannot make a million writes a second, so a whole `ingest`, with its open writes, needs a fleet.

## On a fleet, subscribers to every key still fall behind

That is KN18, and **its cause was not found.** One run of 25 s had six feed servers of 8 cores. It was void: the stores were 76 ms late, and one server's host withheld about 40% of its time.

| | Lag, median | In the worst window |
|---|---|---|
| Narrow subscribers | 0.7 s | 4.0 s |
| Those to every key | 8.2 s | 18.3 s |

All fell 4 s behind in the first seconds, with the capture. That recovered to between 0.4 and 1.5 s, but the wide subscribers went on losing ground. Most of their streams were catching up and had credit, on every server and not only the slow one.
The servers took 2.2 to 2.5 cores each, and had 1.0 to 2.3 threads waiting for one. The busiest of their machines was 23% idle, with 32% stolen. In the profile of one, catching up and reading the disk took 2.5 s of 56. A subscriber's check took about two thirds of its goroutine. So the streams mostly waited.

The first guess was the chain of a permit, a read of 256 KiB and a write, each of which wakes a thread. On one machine, a subscriber was paused for 3 s under 120 MB a second, and its server shared four cores with three spinning processes.

| Seconds after the pause in which lag was over 1 s | Three runs |
|---|---|
| As it ships | 3, 3, 3 |
| Reads of 2 MiB | 3, 3, 2 |
| No permits | 2, 3, 2 |
| Both | 3, 3, 2 |

So a stream catches up at about 300 MB a second here, nearly three times what each needed, and neither step is the limit. What this machine lacks is the network.
A stream [yields to a queue](../delivery/full-link.md) of 10 ms, and each subscriber needs 2.7 Gbit/s through a tunnel, on which a handshake with the leader took 3 ms, and 46 at p99. The next run should count the time that `window.take` sleeps and that writes block, beside a bare transfer between the same machines.

Nor does a feed leave a server that only sends slowly. Its race compares how far the servers have resolved, on purpose, so that a slow subscriber moves nothing.

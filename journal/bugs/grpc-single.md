# Stores that send each heartbeat alone over gRPC take heartbeats past 20 ms

**Found by** a model that ran each load of `bench/crowd`. **Still open.**

**How it shows.** `bench/run "bench/crowd/grpc-single.json --duration 10"`.

**It did not regress in v0.5.0,** as [three earlier runs](../measuring/cost-of-fixes.md) suggested. The suspects were the new accounts for each connection, but a message passes only an
atomic load of those, and the leaders' profiles differ by no more than two runs of one build do. These are alternate runs on 32 cores, none of them void:

| Build | Heartbeat p99, ms | The leader's cores |
|---|---|---|
| 94ca7c1 | 26.9, 23.9, 24.1, 31.7, 28.4 | 5.9 to 6.0 |
| v0.5.0, with `price-pieces` of [KB3](KB3.md) | 27.3, 23.4, 28.0, 26.5, 30.6 | 5.9 to 6.2 |

**Cause.** No one client's work is unbounded. 200,000 messages a second take six of the leader's eight cores, and the whole run 23 of the machine's 32. At a fifth of that load, system calls are 35% of the leader's time, and applying is 3%.
On a busier host the same code had 37 to 53 ms.

**Tried.** The p99 is about 17 and 33 ms in alternate seconds, which fits a collection every 2 s: a message leaves about 250 bytes of garbage, most of it in gRPC. [Four times the ballast](../../experiments/bounds/ballast.patch) cost 200 MiB and gained
nothing: 60.7, 40.2 and 54.3 ms against 37.1, 41.5 and 37.4. The host was busy, and four of those runs were void.

The Go client shares messages among heartbeats, and a store on plain gRPC can too.

**Case.** None for this, which the README lists as KF26. No client waits for another's work in particular: the cores are full, which only a clock shows.

## Since answers are encoded by hand

These are valid runs of 10 and 12 s on 24 cores of a shared machine (Intel Xeon), with the logs in memory. The later builds also have other changes to the write path.

| Build | Worst window, ms | Seconds with a collection | The leader's cores |
|---|---|---|---|
| v0.8.0 | 15.2 | 15 to 24 | 5.8 |
| Two later builds | 13.6, 12.9 | 13 to 20 | 5.4, 5.2 |

**That machine does not show the 35,** so it is not shown to be gone. Of the median's 4.6 ms, 0.4 are inside the leader's write path, and most of the rest is the pause between two reads of a connection.
A message costs four goroutines' wake-ups, of which three are gRPC's own or come with its stream. A collection takes 10 to 13 ms every 2 s, and a third of the garbage is gRPC's frames.

**Not built.** Writing answers from the goroutine that applies them would save one wake-up, about a tenth of the leader's time by its profile, but gRPC's write waits for a client that does not read.

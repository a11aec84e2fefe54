# Attaching a store at a time

## The problem

Eight feed servers had not attached 20 million regions on 6,000 stores after two minutes, and a server that joined under heavy writes took 30 s to serve. There were three causes.

- **A region cost its server about 10 µs.** Each store's regions are scattered, so each was a search of the pieces with cold caches, and a lookup in the map.
- **Shards were cut again and again** while servers started or the map was loaded, 44 times in one run, and each cut wasted what had been attached.
- **Joins were slow on purpose.** [Attaching at leisure](../delivery/feed-handover.md#attaching-at-leisure) hid the first cause from live subscribers.

## The design

Newly started keys are listed from the map in key order, and their zones are built whole. Each region's piece names its leader's *ticket*, and stands as an unclaimed piece does.
The store is then asked once for its changes, its holds, and the sum of hash(end) − hash(start) over what it owns. Inner borders cancel, so splits do not matter. If that is the ticket's sum, one assignment makes the ticket's slot stand for the store's stream.

One rule covers all that can happen meanwhile: an offer, a leave, a report or another store's answer first takes its keys off their ticket. They are left out of the next request, and attached by name.
So the code that decides between stores never sees a listed piece, and did not change. A store whose sum differs names all its keys, which is what finds a dispute.

| Option | Verdict |
|---|---|
| Sums for a new process only, as a prototype had them | A joiner's neighbours stay slow. It also corrected the sum for each move, in code that had two bugs |
| A new frontier for each new shard, so that no keys start or stop in a live one | Not built. Five million pieces take 425 of the 512 MiB that regions may have, so two do not fit, and a small step of one boundary would attach every key again |
| Rewrite a store's pieces when its sum agrees | Not built: a cache miss for each region again. `tidy` does it afterwards, to free the slots |
| Let a report that names the listed store leave its keys on the ticket | Not built. Another store's answer may be under way with an older word of the map, and only the report's claim stops it |
| Sums in several pages | Not built. The server would need its own sum up to any key. An answer that passes 8 MiB, 32,768 changes or 2,048 holds falls back to names, and is then mostly the cost of those |
| Rationing hedges between relays, as a prototype did | Left out. A relay that is cut off from 750 stores would be gone round in 3 s and not in 0.5 |
| **Tickets in the live frontier** | Ships |

The sum has 128 bits of SHA-256. That tells accidents apart, and is no defence against a store that lies, which could as well lie about its changes.
A store of v0.7.0 takes the request for an ordinary scan of one part, so it costs no round trip to find out.

**`internal/feed` has grown by about 700 lines,** against the aim that it should not. Leisure is gone, but attaching by name stays for moves, disputes and older stores, and so do starting and stopping.

## Cutting shards

| Rule | Why |
|---|---|
| A new server's first renewal starts a plan, 250 ms after the last of those that come with it | Servers that start together share one cut, and a joiner waits for no tick |
| Until it has caught up, a server renews every 150 ms | Three waits of 750 ms were most of a join |
| On a map of 500,000 regions, newcomers wait for holders that are attaching, unless they at least halve the work | A lone first server may have no memory for the map |
| No cut for load while the map gains over 50,000 regions a second | Stores own regions that the map lacks, so no sum could agree |
| A server that is out of memory and has no resolved timestamp drops all its keys at a cut | Shards cut from an empty map give two servers everything. Stopping now replaces whole zones |
| A server renews its lease while it takes up new shards | Stopping millions of regions may outlast it |
| With over 256 stores, a server meets its peers before it follows any | Otherwise each is followed through the first relay, and then moved |

Sixteen stores are asked at a time, in place of leisure's one with rests.

## Ticks

A third of an idle server's time was `Advance`, and half of that was sorting every source by its tick, 67 times a second. It needs only the 128 that are furthest behind, and now picks those.

## Results

[The pump](../../experiments/pump) has one replica, and stores with no disk. Full size is `-regions 20000000 -stores 6000 -hosts 8 -servers 8`, run three times alternately on 32 cores that everything shared, with new seeds.

| Eight servers start on 20 million regions | e305841f | Now |
|---|---|---|
| Seconds until every server is current | None had a resolved timestamp when it was stopped at 20 s | 11.2, 8.5, 9.4 |
| Cuts | 1, 2, 1 in the first 10 s | 1, 1, 1 |
| Stores that the busiest relay followed | 2,529, 905, 1,672 | 799 each time |
| Core-seconds of the servers; the stores; the replica | | 130, 101, 107; 121, 95, 94; 23, 19, 21 |
| Cores of each server in the 3 s that followed | | 0.94, 0.83, 0.83 |

**One run of three missed 10 s.** The machine is the limit: 220 core-seconds take 7 s of its 32 cores. A region costs its server 0.8 µs to list, of which 0.15 is its hash, so the floor for a server with cores to itself is about 2 s.
**Ticks are only just under a core a server.** That figure includes the aftermath of attaching, and was not profiled. On four cores, with 3,000 stores and three servers, it was 0.35: a relay spends 12 µs on each tick that it reads, mostly in system calls, and each server 2.5 µs to apply it.

The rest are on four cores of a busy machine.

| | Before | Now |
|---|---|---|
| One server, 2.5 million regions on 3,000 stores, under writes and moves. This is the sums alone | 18.0 s, and 38 core-seconds of the server | 4.7 s, and 5.8 |
| Three servers, 600,000 regions, with stores of e305841f | 8.8 s | 7.0 s |
| A fifth server joins 500,000 regions under 50,000 writes a second, until all holders have caught up. Three runs each | Over 15 s each time | 3.9, 1.5, 5.2 s |
| Narrow subscribers' worst second of resolved lag in those runs, ms | 292, 282, 263 | 588, 251, 1,248 |

**So two joins of three missed 3 s, and live subscribers felt them,** on cores that other work shared. No join was timed at full size.

**`tenfold` with feeds now starts, and keeps none of its limits on time.** In one run of 20 s on the 32 cores, the map took 71 s to load and the feeds 70 s more. The simulator was then 5.5 s late, heartbeats took 5.8 s and delivery 6.3 s.
Its feed servers start before the map, so two of them attach by name until their memory is full. The shards were then cut four times in 8 s, in the pattern of lapsed leases. Renewing during a cut came after that run, and is not timed.

## Checks

The model in `internal/feed/simulation` now starts all keys by listings, read a page at a time from a map that is often wrong, and an eighth of its seeds have only stores that know no sums. 2,100 seeds passed.
A tester, a model, then broke "feeds recover" on cores that were far too few. The replicas took 1 to 2 s for each page of the map, so even a small range waited for its listing, where lookups would have done.
A listing is now given up once it has taken longer than attaching by name would. A store with 20,000 adjacent regions whose sum differs still needs 20 such pages, as it did before, and took over 20 s there.

A wrong store, a gap and an overlap each have a test and a planted bug. The outside checker held its promises in two `-shards` runs of 60 s, one with TLS: 37,089 and 32,568 commits.

A model that had not written this tested it for 25 minutes, by reading it and with the outside checker's `-shards`, in which servers join and die under writes and moves. No answer was wrong. Single runs held every promise, one with TLS and one with stores of e305841f.
With two checkers on four cores, feeds did not recover within 30 s, and neither did those of a build from before the sums. In one such run two new servers had attached nothing of an idle store after 40 s, since starved replicas rationed the pages of their listings.
It planted no wrong store, gap or overlap of its own.

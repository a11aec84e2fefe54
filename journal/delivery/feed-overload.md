# Overload that outlasts its cause

## The problem

After a surge of 5 s, feeds stood still for 14 s more, although the writes were back at two thirds of the servers' cores. [Earlier traces](../capture/ingest.md#on-a-network-that-is-too-narrow) had shown that the shortfall lands on a few stores.

**All timings here are from four cores of a busy machine, whose speed changed by half from run to run.** They use [the pump](../../experiments/pump). The exact figures are those on a simulated clock. Nothing was run at full size.

## Relays

A full queue dropped whichever stores sent next. Those were read again eight at a time, behind the live ones, and by each server apart.

The test has 24 stores, and peers that can take 60% of what those send, for 6 s. No rule can leave less than 2.4 s of lag.

| Rule | Lag at the worst store, s | Verdict |
|---|---|---|
| v0.7.0 | 5.15 | The stores also sent 1.6 times what they had made |
| Wait for every peer | | One sick server holds all the others |
| Wait if most peers have lately had a long queue, the prototype | | Turned down on paper. A slow peer's bursts keep the others' queues long, and a healthy minority is held |
| A line for room, in order of arrival | 3.3 to 4.5 | Streams that had just been let in took the rest of the queue |
| The same, and 64 KiB a store in each filling of the queue | Under 3.3, and 4.0 with a smaller queue | Live stores kept half of the queue for themselves |
| **The same, and an equal part of half the queue** | 2.45 | Chosen. A quiet store stays live |

A stream waits for a full peer only while every other follower has been behind within half a second. So servers that are all behind share one connection to each store, and one that keeps up is never held.
At first a peer that had recovered could be held for good: the first streams that left the slow peer put it behind again, and so the others went on waiting. A stream now remembers that it had kept up.

The limit of eight catch-ups stays, since it protects a relay's own link. One that waits for its peer gives up its place.

| A surge from 150,000 to 600,000 writes a second, on four servers that share two cores | Seconds until feeds are current again | Worst lag, s |
|---|---|---|
| No moves: v0.7.0's relay; a line that never waits; a line that does | 6; 3; 2 | 8.4; 4.7; 2.6 |
| 120 moves a second: v0.7.0, and once its relay in a later build | 3, 2, 8; 14 | 5.3, 4.9, 11.0; 17.4 |
| The same, with what ships | 5, over 6, over 6 | 5.2, 7.7, 7.7 |
| The same, and answers applied ahead | 5, 4, over 6, 3 | 6.1, 4.4, 8.0, 4.7 |

**So with moves these runs do not show a gain.** A server that is stopped for 90 ms of each 100 delayed the others by at most 0.6 s before and 0.7 s after, in three runs each. That is the half second for which they wait for it as their relay.

## Moves during a backlog

A report stops keys while their stream is still in the past. They then waited for the Offer, for a free scan, and for the stream to reach the answer. A region that moved more often than that was asked only of stores that had left it.

| Option | Verdict |
|---|---|
| An Offer carries the handover, so a move needs no scan | The real cure, and not built. Relays and servers of v0.7.0 refuse a longer event, and all followers share one stream |
| Apply reports at the stream's time | It changes how rivals are weighed, and does nothing for the wait after the Offer |
| Apply an answer at once, and ask again when the stream has come that far | Turned down on paper. Behind a constant delay no moved key is ever attached, and the polling grows |
| Ask the store that the map names at once, apply its answer as for keys that have left again, and attach by the same answer later | Built, and taken out again: [the patch](../../experiments/relays/answers-ahead.patch) |

In the simulation, with streams 24 ticks late, a moved region then trails by at most 26 ticks after one scan, and so does one that moves every 5 ticks. **On full cores this showed no gain by itself,** as the next table has it.
It may also have cost something. With it, the outside checker's storms took 8 to 29 s to calm, and six of nine took over 14. Without it five took 5 to 13. The cores were shared and no cause was traced, but nothing spoke for the extra scans.

A trace of a hot range then showed what did matter. All but eight scans could bring 32 KiB, and each took 0.4 s, so history came at 20 to 60 MB/s however much was owed. Copying live events that no answer lacked took a quarter of a server's time.
Stores whose last answer was full now share 64 MiB, and only events that an answer may lack are kept.

| 400 regions take 300 moves a second, and a surge from 50,000 to 300,000 writes. Two servers share one core | Seconds until current again |
|---|---|
| The new relay alone | 5, 8, over 10 |
| With answers applied ahead | 9, over 10, 7 |
| **With larger answers and fewer copies instead, which ships** | 8, 3, 3 |
| With both | 3, 2, 5, 1, 4, 4 |

## What is left

A hot region that misses its stream is sent twice, once in the stream that it has missed and once as history. With four servers, the surge also has the shards cut anew, and three servers then attach the hot range from behind. That run recovered only when the writes ended ([KF31](../bugs/KF31.md)).

## A tester's trials

A model that had not written this code or [the requests for reports](../capture/report-again.md) tried both for about 20 minutes, on four shared cores. It found no loss, no change out of order and none after its resolved timestamp.

| Trial | Result |
|---|---|
| A third of the stores taken over and returning, beside a surge of 25,000 or 80,000 writes a second on a moving range, a paused server and a killed one. Five runs: one with TLS, two with stores of e305841f, one with its servers | Every check of the feeds held, and each drained in under 0.2 s. All were too late to time |
| The outside checker: `-nodes`, `-nodes -raft`, and `-shards -held -stripe 1` at half its rate, for 50 to 60 s | Held |
| One of four servers stopped for 90 ms of each 100, at 80,000 writes a second | The others' worst lag was 865, 626 and 435 ms. e305841f had 554 and 328 |
| The model's tests of deposed stores and late reports on 1,000 to 2,000 new seeds each, and `TestAllAtOnce` on 40 with answers far ahead | Passed |
| Five changes taken out, one at a time | Tests failed for four, the cause that `quarry lag` gives for a gap among them. None failed if an answer that is ahead is applied though the map names another store. The patch now has that test |

## No shard moves for a surge

Counting the bytes of streams, answers and the log showed where a hot range's surge goes. Streams are current again within 3 s of its end. The rest is history, at about 150 MB/s on a core.
After a new cut, three more servers read the same backlog, and in some seconds threw away nine tenths of what they were sent.

So a plan needs 30 wins, not 2, while a server reports lagging ranges, or while writes are half as many again as lately. A shard that stays hot is relieved that much later, and so is one with a long open transaction.

| Tried | Result |
|---|---|
| Four or six wins, always | Four were too few. Six slowed every rebalancing, and failed two tests |
| Lagging ranges as the planner's directory lists them | It lists none. Two of three hot surges were still cut, and outlasted the run |
| Every first answer may be large | 6 s to recover, with and without, in one run each |
| New servers start from the present, and old ones serve the backlog | Not built. Old servers, subscribers and retention would each need a rule for it |

[`overload`](../../experiments/delivery/overload) gives four servers two quiet cores. The surge lasts 5 s, and the target is 10. These are the seconds from its end until lag stays under 1 s, in turn with v0.7.0's servers, on seeds 7711 to 7713.

| Surge | v0.7.0 | Now, but for the lagging ranges |
|---|---|---|
| 400 regions take 300 moves a second, and 700,000 writes in place of 50,000 | Over 22; over 22; 16 | Over 22; over 22; 9 |
| The same, but the range jumps as the surge begins, and its server is killed at the peak | Over 22; 13; 16 | 6; 12; 7 |
| All keys take 800,000 writes in place of 100,000, and 120 moves | Over 22; 18; 16 | 17; 13; 14 |

With the lagging ranges, the first took 9 s in both of two runs on a busy machine. The last is bound by the cores: they take about 300,000 writes a second, so the backlog needs 12 s. The pump splits no regions.
With one server stopped for 90 ms of each 100, the others' worst lag was 550 ms, and 599 with v0.7.0, in one run each.

**What stands in the way:** a region that moves while its stream is a second behind misses that stream. In a trace, 1.15 GB of a surge's 1.4 came twice, once to be dropped and once as history, and resolved timestamps stood still until the last of it.
An Offer that carries its handover is still the cure, and is still not built.

## At the end of the release

The same three surges, in turn with v0.7.0's servers, on seeds 8811 to 8813. The second now also splits and merges its regions, 300 times a second. These are the seconds from a surge's end until lag stays under 1 s, and the target is 10.
In the first pair the machine waited 54 and 15 core-seconds for its host, and in the others 1 to 6.

| Surge | v0.7.0 | Now |
|---|---|---|
| A hot range that moves | Over 22; over 22; 19 | **14**; 7; 7 |
| It also jumps, splits, and loses its server | Over 22; 18; 19 | **13**; 5; 8 |
| All keys | Over 22; 18; 12 | **20**; 10; 9 |

In a trace of the first, the streams were current 3 s after the surge, and history took 4 to 6 s more, with both cores full until the first server was done.
Each server read at most the surge once as history: 0.8 to 1.3 GB. So what is left is the Offer that carries its handover, which is still not built.

An answer that waits for a late stream may give way and be asked for again at once, and a fleet's logs showed answers giving way. [Asking again only once the stream has come as far](../../experiments/relays/ask-again-later.patch) was built.
But no answer that had come whole gave way in these surges, so it could show no gain, and does not ship.

At a million writes a second on eight servers, the worst lag was 442, 368 and 426 ms, against v0.7.0's 261, 294 and 349. Narrow subscribers' delivery was 62 to 67 ms in the median second, against 72 to 78, and 216 to 297 in the worst, against 141 to 175. That was not traced.

## Relays keep their own rule for a slow peer

Clients leave a slow server by racing a probe, in package `choice`. Using that for relays was turned down on paper. A narrow link answers a probe promptly once it carries nothing, and a relay may be slow for one store alone.
So the bytes that each relay delivers would still be needed, and the race would come on top.

## A crowd just before a new log

On a fleet under TLS, subscribers stood still for 18 and 28 s as they connected. One cause was found by reading. Those who start before a log's base read the gap from the stores, and each one's window ended at the resolved timestamp of its own moment.
A hundred that came within a second had the stores visit every region 76 times, and now twice at most. That this is what happened on the fleet was not shown.

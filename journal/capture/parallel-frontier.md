# A frontier in zones that work side by side

The problem: when hundreds of thousands of regions changed stores at once, resolved timestamps stood still for 6 to 13 s, and
a healthy region that moved waited behind them all. One goroutine did all the attaching, in shifts between live events, and
each live event searched every pending scan. [attaching.md](attaching.md) has that design; its last commit is bf9db47.

Unless stated, figures are single runs on 8 cores of a shared 32-core virtual machine, with the simulator on the same 8.

## The roofline of attaching

For each range that has no history to replay:

| | Work | Measured |
|---|---|---|
| Bytes | An offer, a request and a part, each with two keys of about 32 bytes | About 230 bytes: 230 MB a second for a million |
| The store | One insertion and one search of its ranges, and one empty `History` | About 4 µs with an empty history in memory, spread over every store |
| The frontier | A search for where it stands, a search and a change to attach it, and a place in the store's list of wants | About 7 µs |

The frontier's time is nearly all cache and TLB misses. A store's ranges are scattered over 200 MB, and each search misses about
ten times: zone, list of leaves, leaf, heads, entry, key. At 100 to 300 ns a miss, two cold searches are 2 to 6 µs, which no
arrangement of locks changes. So one core does 150,000 to 400,000 a second at best, and a million needs most of eight.
The profile is about at that limit. Only fewer misses would move it: huge pages, or interleaving searches.

## Options

| Option | Why not |
|---|---|
| Longer shifts for scans | 5.1 s in `takeover-beside-open-writes`, against a limit of 4, and one more rule |
| Several whole frontiers, each with a goroutine and a range of keys | Every tick, and each store's scans and connections, once for each. Boundaries to place and move. Not built |
| Zones with a lock each, and each store's stream with one owner at a time | Ships |

The zones were there already, cut at watches' ends and at 4,096 pieces. Each now owns its pieces and its holds, so it splits and merges by handing over
whole leaves. A tick is an atomic store. `Advance` copies the ticks first and the changed zones second, and in that order a copy has
every hold and departure that its ticks came after.

Work is in four lanes for each store: watched and healthy, watched, the rest, and slow. Each has its own scans and its own turns on the
cores. Taking an offer only appends it to a buffer. A live event that needs keeping is appended too, and is searched for only when an answer is
applied or memory is short.

## What each change gained

`BenchmarkTakeover` in `capture` has 400 stores take over 667,000 of 2 million regions at once, with the stores in the same process.

| | Ranges a second | A new capture of 2 million |
|---|---|---|
| bf9db47 | 135,000 | 5.4 s |
| Now | 575,000, at 12.6 µs of CPU each with the stores' share | 2.0 s |

| Change | Effect |
|---|---|
| Zones and lanes alone | `takeover-beside-open-writes` from 12.6 s to 4.4, and `move-beside-takeover` from 8.7 s to between 0.9 and 2.1 |
| A sorted slice of leaves in place of a B-tree; slices in place of nested iterators | The B-tree was 18% of the attaching. The iterators allocated nine times a range. Removing those took a quarter off the frontier's time |
| A store whose last batch took over 100 µs is applied on another goroutine | The relay's one reader was saturated by holds, at 5 µs each: 4.8 s became 2.1 |
| Only the first offer after a tick is sent at once | A write for each offer had been a fifth of a feed server's CPU, and an eighth of a store's |
| Keys that have left again still advance as far as their answer | A region that moved every 45 ms had never been attached, for 1.4 s on end |
| Reading the retention point is a small read | See below: `move-beside-takeover` from 1.0 to 1.2 s, to 0.42 |

**The wrong guess.** With lanes in place, an urgent move still took up to a second, and the suspect was Go's scheduler. Timing each
step showed the store answering in 3 ms. The rest was the reading of the retention point that follows each answer. It counted as a large
read at the replica, and queued behind the same server's map watch, which was busy with the takeover.

**What the model found.** With lanes, one hot key could be read in three at once, each a third as fast as was needed. Two seeds
of 4,000 failed to converge. A key that is costly to read now stays in one lane, and 12,000 seeds pass.

## The cases

The first three need 12 cores, and had 8, so these runs were void for the simulator's lateness. The last two ran on 32 cores that did nothing else, shortened to 42 and 45 s.
Those were void too, and missed their limits for heartbeats.

| Case | Limit | bf9db47 | Now |
|---|---|---|---|
| `takeover-beside-open-writes` | 4 s | 12.6 | 2.1, 2.0, 2.1 |
| `move-beside-takeover` | 1 s | 8.7 | 0.49, 0.56, 0.38. Two missed `drain_s`, with 12 and 14 s against 10 |
| `slow-takeover` | 4.5 s | 8.4 | **6.0, 5.7.** The simulated stores needed about 6 s for takeovers meant to take 3. `converge_s` was 0.43, from 3.0 |
| `takeover` | 8 s | 9 to 12 | 6.3, 6.3, 6.2, where the last takeover is at 6. Lag was under 250 ms in the second after |
| `stampede` | 8 s | | **8.8, 9.1, 8.1.** Its leader freezes in the takeover. The suspect is the reading of the retention point, of which one is made at a time |

With 35% of the clients of `fanout` and `firehose`, side by side on 16 cores each, and all void:

| Feed servers | bf9db47 | Now |
|---|---|---|
| `fanout`: cores; largest peak in MiB | 2.4, 2.4, 2.4; 517 to 527 | 2.4, 2.5; 473 to 487 |
| `firehose` | 2.1, 1.9, 1.9; 809 to 878 | 2.1, 1.9, 2.0; 667 to 778 |

**Twenty million regions on eight servers passed 1.5 GiB, and the run was stopped** after five minutes, with 7.8 million loaded. The stores
own all their regions from the start, but shards are placed by those that the map has been told of, in key order. So the last shard had
most of the keys, and its servers reached 1.9 GiB. Placing shards by the servers' own counts, or bounding the frontier, was not tried.
`bench/feeds/mass-takeover.json` still misses its limits on 8 cores: delivery p99 is 1 to 2.2 s, where it was 6.2, against 0.25.

## Beside it

- **Reconnecting.** A store's entry has the position at which it last changed, so a watch that lists every store again changes nothing.
- **Stores that are gone** are left alone for a quarter as long as they have been down, up to a second, and cause a listing every 5 s at most.
- **A wide range's history** began with one region, and threw away all that other stores had answered whenever the first was cut short. Each store
  now goes on by itself, within the reader's memory, but only while the reader waits, so a subscriber that stalls wastes little.
  In `bench/feeds/wide-return.json`, where each store needs 9 s, that took a return from 29 s to 10.1.
- **A subscriber held behind the log** reads history that leaves out what is held, and then the log without those keys. Splitting it into a
  session for each stretch of keys would spare the repeats when the hold ends, but a dead store has thousands of stretches.

## Imports beside a held one

A new import used to start where any overlapping one stood, or it could put a key's changes in the log out of order for that one's
subscribers. Under an open write that was minutes back. Waiting for the held import to pass a mark in the holder's log was the first
idea, and fails when that import is itself in history or on the standby. Instead each change of such an import carries a *gate*, its
starting timestamp, and only readers whose own imports have a gate as late see it. They start past it, and any source is complete
after its own start, so the union is in order for each reader. At first a reader saw whatever its resolved timestamp had passed. That changes as it
reads, so it could pass over one change of a key and be given the next, or lose one that the filter of repeats then dropped.
`TestTroubleElsewhere` found both, in 2 runs of 25.
In `open-write` the newcomers' worst lag went from 1,179 ms to 196.

That argument was wrong, and the independent check found it: one lost change and one out of order, in 25 runs of `TestTroubleElsewhere`. A reader
that passes a gate *later* has already skipped some of that source's changes. So it could be given a key's second change before the first, or, if its keys
moved to that source, never the first. Now a reader sees only the gates of its own imports and earlier ones, and goes back in the log when that gate rises.

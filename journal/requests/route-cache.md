# A route cache whose hits never wait

## The problem

One lock guarded the cache, and each change of the map was noted, under it, in each lookup under way. With 2,000 callers and 100,000 new leaders, that is 200 million notes,
and a route that had not changed waited for seconds. Every miss was a lookup of its own, even of one key, and a cache could be filled only by misses.

## The design

- **Hits take no lock.** The B-tree is copied on write, and each change publishes a new root.
- **Misses go in rounds.** Up to 16 are under way, and a key that is missed during its own or past that many waits for the next, which first looks in the cache again. So callers share a lookup if they
  miss one key together, or one region in turn. Changes are noted once for a round. No caller joins a round that has left, which could give it what it has just forgotten.
- **A new leader or peer updates a cached route** if the version is the same and the watch is not behind the lookup. A split or merge still drops it.
- **`Load` fills a range by pages of a scan,** each under the rule for a round.

## Figures

Two cores of a busy machine, which the replicas shared.

| | Before | After |
|---|---|---|
| The slowest hit while 100,000 regions change leader, three runs in turn | 3.4, 4.4 and 6.8 s | 2, 0 and 2 ms |
| Allocated meanwhile | 2,319 to 2,624 MiB | 186 to 202 MiB |
| Lookups for a thousand misses of one key | 976, in an earlier run | 1 |
| Filling with 2 million regions | 45 s by misses, in an earlier run on more cores | 8.3, 8.9 and 10.2 s by `Load`. A watch sent them in 4.4 s |
| Memory for those | 614 MiB, in that run | 653 MiB |

The parts were not timed apart.

## Options

| Option | Why not |
|---|---|
| One numbered record of changes for all lookups, under the old lock | A prototype gave under 60 ms, but hits still wait, and readers share the lock's cache line |
| One `Lookup` of all a round's keys | One key that is too long would fail the others, and long keys could pass the limit on an answer |
| Routes packed in pages | It would take perhaps a fifth of the memory, but `Locate` returns a pointer, so each hit would allocate. Memory is **not** improved: the tree's copy of each start costs 24 bytes |

At first only one round was under way, so a miss could wait for two round trips. On a fleet, eight callers then took about twice as long to fill a cache as with the old code.

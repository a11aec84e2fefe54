# Size queries: what the separate index buys

## Five designs under the real load

`experiments/sizedesigns/compare.sh` builds `quarry` with each design in the index's place and runs
`map` (2 million regions, 200,000 heartbeats a second) with clients that ask for the whole keyspace
back to back. Below is one 10-second run of each, at 521fdca, on a 32-core machine whose load average
was 32 to 46. All but two runs were void, because the simulator itself was late. So the large
differences stand, and the small ones do not.

| Design | Heartbeat p99, 4 clients | 50 clients | Sizes a second, 4; 50 | Other cost |
|---|---|---|---|---|
| Scan under the tree's lock | 520 ms | 5,472 ms | 3.5; 5.8 | |
| The same, 1,000 regions a hold | 7.8 ms | 22.7 ms | 7.4; 11 | 25 wrong answers with 4 clients: a scan mixes positions |
| Scan of a copy-on-write snapshot | 5.8 ms | 424 ms | 88; 52 | 5 cores, and over 300 MiB more |
| Sums updated while applying | 11.5 ms | 9.1 ms | 1,851; 30,232 | |
| The separate index | 4.7 ms | 3.2 ms | 3,065; 32,779 | |

The first row is the failure that the project exists to avoid. It is harsher here than it need be,
since a scan of this tree spells out every key (75 ns a region). The snapshot scan holds no lock, and
still fails with 50 clients, but that row is of a flawed experiment: see the next section.

**Subtree sums are most of the gain, not the second lock.** The fourth design uses the index's own
sums, updated on the applying goroutine under a lock that queries share; it is a stand-in for sums in
the tree's own nodes, which I did not build. These runs cannot tell it from the index. What the index
measurably buys is that 150 to 260 ns a heartbeat leave the applying goroutine, whose own work is 110
to 140 ns, and that no query can delay a report (a cut into 1,000 parts holds the lock for 1.6 ms).
It costs 65 bytes a region, and a tenth of a core under `map`.

## A fair snapshot scan

On machine B of [runs.md](../measuring/runs.md) the snapshot scan fell behind with no size client at all, at a p99 of
713 ms. I had supposed that its scans took the cores. A profile of `map` without size queries (p99 31 ms)
showed otherwise: setting each heartbeat's size in the library's B-tree, by key, took 5.3 s in 6 on the
applying goroutine, or 4.4 µs a heartbeat. Half of that was the search. Most of the rest was copying nodes,
because the replica's own trial reads took 20 snapshots a second.

None of that belongs to the design. Now a heartbeat finds its copy-on-write page by slot, a query within one
page takes no snapshot, and scans get at most a quarter of the cores. Three alternating 10-second runs at
24a5580 on B follow. All but one were void, and in the first round the host was very busy.

| Clients | Design | Heartbeat p99, ms | Size p99, ms | Sizes a second | Busiest replica's cores | Peak MiB |
|---|---|---|---|---|---|---|
| 0 | Index | 14.1, 4.7, 4.1 | | | 2.34, 2.69, 2.50 | 620, 617, 620 |
| | Snapshot scan | 15.2, 5.0, 5.4 | | | 2.32, 2.71, 2.64 | 945, 1,046, 1,018 |
| 4 | Index | 21.1, 5.2, 5.7 | 11.2, 4.0, 4.2 | 1,014, 2,207, 2,088 | 2.24, 2.75, 2.82 | 611, 622, 617 |
| | Snapshot scan | 53.8, 6.3, 6.7 | 117, 48, 63 | 75, 125, 105 | 3.82, 5.03, 4.63 | 1,017, 1,106, 1,073 |
| 50 | Index | 16.8, 5.2, 5.2 | 10.2, 3.9, 3.7 | 13,345, 25,993, 28,180 | 2.46, 3.09, 3.03 | 616, 619, 618 |
| | Snapshot scan | 143, 19.7, 21.4 | 4,456, 1,475, 1,335 | 58, 144, 153 | 3.66, 4.76, 4.80 | 1,108, 1,072, 1,066 |

Two 6-second runs on the Xeon, beside other work, gave a p99 of 2.2 ms with no client and 17.5 ms (void) with 50.

So a snapshot does shield heartbeats from a few clients. It loses on the queries, which miss their limit of
25 ms with 4 clients and are 180 times fewer with 50, and on memory. With 50 clients the heartbeats' p99 still
rises fourfold; that was not profiled.

## Decisions inside the index

- **The dirty set holds the tree's slot numbers**, not region IDs. It is then a flag and a stack,
  gaps are covered too, and the index needs no hash table. A slot keeps its start key for life, so a
  change of size copies no key.
- **The worker holds the index's lock from one published state to the next.** Staging the changes
  instead could take a copy of the whole map after a stall. Queries are waiting for the new position
  anyway. The price is that a query cannot be cancelled while it waits for that lock.
- **The worker is woken on demand**: by a waiting query, 512 dirty slots or a 20 ms tick, not by each
  entry. A query for an entry of 256 heartbeats just applied waits 70 µs, and 205 µs at p99.
- **The audit goes in slot order**, 128 slots a tick, copied in the hold that fixes the published
  position. That lets it recount each store's total across a pass while the map changes. A pass takes
  5 minutes at 2 million regions and 52 at 20 million; the map's totals are compared at every tick.

## Figures

The size of a million regions takes 0.7 µs when the same range is asked again, and 2.6 µs for random
ranges, which miss the cache. The aim of 1 µs is **met only for the first**; the limit of 5 µs holds
for both, and for 10 million of 20 million regions (0.8 and 4.3 µs).

With `Apply` timed under `map` on the same busy machine, it waited for the tree's lock 0.2 to 0.3 µs
at the median and 130 to 200 µs at p99, and held it 10 µs and 75 to 90 µs. I had feared that Go's
read-write lock would make a convoy of the readers, and at this load it does not.

# WP1: one change that replaces thousands of regions is one step

**Found by** counting, in [longest-entries.md](../map/longest-entries.md). **Open.**

**How it shows.** Each piece of a split or merge replaces up to 16 regions one by one, and all the pieces must appear at once. On busy cores, 512 such pieces took 5.1, 6.3 and 7.5 ms, and the most that a change may have, 16,384, took 208, 230 and 255. So it has a bound, but a high one.
An honest store sends such a change only if the map has missed its merges, as a restored map may have. Each needs as many regions in the map as it replaces.

| Option, none built | Why not |
|---|---|
| Refuse it as invalid | `storenode` joins neighbours that the map has never saved into one announcement, again at each heartbeat. Its regions would never get in |
| Save the first pieces, and ask for the rest again | Readers would see half of a change |
| Replace the whole range by one wide report, and divide that, as a series is | It holds only for pieces that are alike and have unused IDs, so the bound stays. It would also give the sweep, on which replicas must agree, a second way in |

**Tried.** Having every piece over more than three regions detach them, to be swept later as a wide report's are. The case's entry took 6.8 to 10.4 ms in five runs, against 6.3 to 9.6. At 16 regions a piece, detaching costs as much as replacing.

**Tried again.** [Evicting is a third quicker](../map/evicting-and-loading.md), by the same rules, so the bound is about 0.2 s. Two ways to end the wait were worked out on paper:

| Option | Why not |
|---|---|
| Detach all that a stretch of good pieces replaces, in one go | Judging and saving 16,384 known IDs would still take about 55 ms, and pieces that are outdated in turn would leave no stretch |
| Apply it over several entries, and publish nothing until the last | Orders, explanations and snapshots all read what is published, and must agree among replicas. Lookups would wait as long as before |

**Case.** `TestWP1_*`, in `test/known/core`.

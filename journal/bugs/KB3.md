# KB3: one store's largest split holds up the others

**Found by** a model reading the project's records. **Mostly fixed** by [sending it in parts](../map/long-splits.md), which says what is left. `TestKB3_NoEntryOfALongSplitWritesOver8000Regions`, in `test/known/core`, shows the last step. Since [JM2](JM2.md) a store that repeats any such split gets about 6,000 pieces a second judged, so the longest last step comes every 2.5 s at most. No way was found to shorten the step itself: readers must see all of its pieces at once. It has since been [made about a third quicker](../map/splits-end-to-end.md). The rest of this page is from before that.

**How it shows.** `bench/run bench/crowd/split.json`, in which one store splits a region in 16,384 and merges it again as often as it may. `split-long-keys.json` makes each split 16 MB.
At a twentieth of the map, on eight busy cores, that one had a heartbeat p99 of 334 ms and an election, in one run.

**Cause.** A split is one entry, and later entries wait until it is applied: 50 to 80 ms on a shared host. The profile is flat. Of the tree's part, judging all the pieces first takes 27%, judging each again about as much, and inserting 39%.
The fair queue means such steps to take a hundredth of the time. It prices a piece as a heartbeat, at about a third of its time, so they take a twentieth.

**Tried.** The worst window's p99 in ms, on 32 cores:

| Build | Heartbeats | Lookups | Why it is not kept |
|---|---|---|---|
| As it ships, 10 s | 57.9, 66.1, 50.4 | 70.1, 77.8, 73.7 | |
| [Pieces at their true price](../../experiments/bounds/price-pieces.patch), 20 s | 36.4 | 23.0 | It misses. Each split stalls as long, and two fit in a window. An honest store's reports would also wait 4 s behind its second split, which is longer than its lease |
| [A split cut into entries](../../experiments/bounds/cut-splits.patch), 10 s | 14.0 (void), 13.3, 17.4 | 39.2, 32.4, 80.4 | Readers see half a split, a leader's death leaves half, and an invalid piece refuses only its own part |

The last row's build also had the patches tried for [KB2](KB2.md), [KB5](KB5.md) and [KB8](KB8.md). Alone, at a twentieth of the map, it took heartbeats from 57.3 and 61.2 to 13.5 and 12.1.

**What a fix needs.** Steps do bound the wait. To stay atomic, the pieces must be staged in replicated state that no read, watch or size sees, and be put in place at once. Snapshots then need
a format for half a split, and reports of those keys a rule. That was not built. A lower limit on pieces would break stores that follow v0.4.0's docs.

**Long keys are enough.** A tester's split into 511 pieces, of nearly 16 MiB, gave a p99 of 318 ms, where the same build had 83 without it. That is no regression. In alternate runs with 240,000 regions, on four busy cores whose load was 9 to 16 ms late itself:

| Build | With no split | With it |
|---|---|---|
| 528707f1 | 33, 41, 53 | 166, 277, 143 |
| b516b870 | 53, 34, 46 | 213, 98, 277 |

Lookups had 12 to 34 ms meanwhile, which suggests that this wait is for the entry to be sent and synced, and not applied. Staging would bound that too.

**Case.** `TestKB3_HeartbeatsCanGoBetweenThePartsOfALongSplit`, in `test/known/core`, counts entries. A split of 8.6 MB takes one, where the same regions reported apart took 287.

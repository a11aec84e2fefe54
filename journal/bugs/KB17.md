# KB17: one store could grow the map without end

**Found by** a model that read the records, and shown on real processes by another.

**How it showed.** A store that had been refused at 1 GiB added more after a pause: 86 MB a day, for good. Any `reset-range` gave it another 1 GiB.

**Cause.** Its account is of what it has added, and has to fall with time, since one store splits what another merges. Nothing counted what was still there.

**Fix.** From `Rules5` on each span counts against one store: a region against its leader, and a gap against the store that led it or whose report began it. Whoever merges or takes over a span
relieves that store, so an honest one that only ever splits is not refused, and a sick one gains nothing from the merges of others. Stretches of unused IDs count against the store that skipped them.
A report is refused if it adds to the map and its store would then hold over 1 GiB. It leaves the map as it was, like any invalid report. A change of leader is never refused, nor is a report
that replaces as much as it adds. The holdings are worked out when a snapshot is read, so older state opens whatever it holds.

**Cost.** A store can no longer lead more than about 6 million regions by adding 6 a second, nor skip more than 30 million stretches of IDs. Snapshots of format 5 name each gap's holder.
A change of leader reads the region's key. A split with its merge took 10.1 and 11.9 µs, against 9.1 and 11.3, in two runs of `BenchmarkChurn` on a busy machine.

A real replica with 2 million idle regions took 0.47 GiB. One store then added regions until it was refused: 7.8 million with keys of 9 bytes took it to 1.68 GiB, and 6.8 million with keys of 30 to 1.56, in one run each.
The rated load peaks at 0.8 GiB, so with such a store a replica needs just over 2. A lower limit would take back the 1 GiB that v0.4.0 promises.

**Test.** `TestAStoreThatGrowsTheMapWithoutEndIsRefusedAlone`, `TestAStoreThatHoldsAllItMayLosesNothingAndGoesOnOnceItHoldsLess`, `TestAStoreThatSplitsWhatOthersMergeIsNeverRefused`,
`TestAStoreThatHeldMoreBeforeTheUpgradeKeepsItAll`, `TestReplicasAgreeOnTheHoldings`.

**What failed, and wrong guesses.** A first attempt concluded that no bound exists, since a sick store sends the same reports as one whose data grows. That holds of what a store adds, but an
honest store's regions are merged or move away. These were rejected by argument:

| Option | Trouble |
|---|---|
| Forgive only what other stores have merged away | A sick store takes what healthy ones have earned, and they are then refused for its fault |
| A limit on the whole map | Likewise |
| An account that time does not lower, capped by the map's size | In a map of over 1 GiB it refuses, in the end, any store that splits more than it merges |

# A backup's regions are no routes

**Problem.** A restored cluster whose stores keep no claims answered lookups from the backup's map. Those could be at an older epoch than one that had been acknowledged, which P2 forbids. The manual listed that as an exception. Only `HeardMillis` of 0 told such an answer, and route caches and watches dropped that field.

| Option | Result |
|---|---|
| Refuse all lookups until every region has reported | One lost region would close the map for good |
| Drop the backup's regions at the restore | Surveys, sizes and the planner need them, and the versions that keep older reports out would go too |
| **Give their keys as a gap, to lookups and watches only** | Chosen. Every client already copes with a gap, and a scan still shows what the backup had |

The gap's floor is the region's version, so a store that fills it by the rule for gaps gets in.

A watcher that was told of no region must hear when it is confirmed, though no route has changed. So that report counts as a change for watches. This is no part of the replicated state, and needs no cluster version.

**Costs.** Routers have no route for a key until its region's first heartbeat after the restore, up to one period. Watchers then get every region once. A store that asks the map for its own regions must scan, as `examples/store` now does. A plain heartbeat makes one more comparison, in a record that it has already read.

**Two readers that the first version missed.** A model acting as tester found both on the real programs.
- `RouteCache.Load` fills the cache from a scan, and so gave the backup's routes. It now skips them.
- A feed server gives a gap's keys to a store that claims them alone. So it believed a deposed store while the owner that the backup names was starting, and resolved past a write: 4 runs of 4, and none before the rule. It now scans wherever a lookup gives a gap with a floor. That costs a scan for each part that it attaches before its region has reported. Holding every such gap shut would have been one more rule for rival stores.

**Watchers of v0.7.0's replicas.** A watcher kept the backup's regions that an old replica had given it, since no change named them. The reverse could happen too: one that had got a gap from a new replica, and was on an old one when the region was confirmed, never heard of it. Now the entry that starts version 8 makes every earlier position too old, so each watch is cleared once. Only a cluster that was restored or forced to recover pays for that.

Another value in the watch's `recovery` field would have cleared a watch at each move between old and new replicas. But a route cache whose watch is on a new replica can look keys up on an old one, and only the end of the upgrade ends that. Until then old replicas give those routes to anyone, as their release did.

**Tests.** `TestUpgradeTakesABackupsRegionsFromWatchers`, `TestOnlyARestoredClustersWatchesStartAfreshAtVersion8`, `TestABackupsRegionIsNoRouteUntilItIsReportedAgain`, `TestARouteCacheLoadsNoRegionThatOnlyABackupHas`, `TestAFeedBelievesNoStoreAgainstTheBackup`.

# JO4: after a restore, sizes passed the backup's figures off as current

**Found by** a model acting as a tester.

**How it showed.** With a store that had not come back, `locate` found a gap, and `size` gave the backup's figures for the same keys with `has_gaps` false.

**Cause.** Only lookups and watches knew of unconfirmed regions. The index of sizes had no kind for them.

**Fix.** In the index such a region weighs as a gap too, and as unmeasured. So a size has `has_gaps`, each part of a cut says the same, a store's total counts its unconfirmed regions, and a tenant's usage leaves them out and is not exact.

Dropping their bytes from the sums was the other way. Removing or draining a store goes by its total, and would then have taken a store that may hold the only copy for empty.

**Tests.** `TestARegionThatOnlyABackupTellsOfIsAGapUntilItIsReported`. The map's model now checks `HasGaps` of every part.

**Cost.** One comparison for each region that the index reloads, and two new fields in answers. `quarry size --parts` has one more column.

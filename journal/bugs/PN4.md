# PN4: only the first label of `--spread` was judged

**Found by** a model acting as a tester.

**How it showed.** Three peers in one rack met `--spread zone,rack`, while the planner planned to spread them.

**Cause.** The judge of rules and the planner each had a measure of their own. The judge's also called three, one and one peers in three zones spread.

**Fix.** Both use one function, `spread.Takers.CanRelieve`.

**Cost.** Clusters that were called healthy may now be told that regions are not spread.

**Tests.** `TestARegionIsCalledCrowdedExactlyIfThePlannerWouldSpreadIt`.

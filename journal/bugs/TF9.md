# TF9: a wrong report let a store be removed with the only copy

**Found by** a model acting as a tester of the fixes.

**How it showed.** A wrong report covered a store's regions, and `quarry store remove` then said to delete its data: at once if it was draining, and otherwise once it was down.

**Cause.** The check read only the map.

**Fix.** A store that is up, and answers roll calls, is asked when it is to be removed. The removal waits for its next two reports. For one that is down, the replicas have kept
[what was taken from it](../placement/placement.md#displaced-regions) since it last answered, and refuse as they apply the removal. So a dead store also needs `--give-up-keys` if
the map missed how its regions left it, as after a restore, or if any wide report came after its last answer. That flag costs no key which another store has reported.

**Tests.** `TestAStoreIsNotRemovedWhileItHasACopyThatTheMapDoesNotShow`, `TestAStoreThatWasNotAskedAboutItsDisplacedRegionsGoesOnlyWithItsKeys`.

**What failed, and wrong guesses.** A roll call at the start of the drain would be too early. A wrong report that has one of the region's own peers take it over is, byte for byte, a true takeover, and counts as one.
A store that answers no roll calls is taken to have answered after 30 s.

# CM7: a cordon took a gap for "holds nothing"

**Found by** a model acting as a tester.

**How it showed.** After `reset-range --all`, the cordon of a region's leader said at once that it could be stopped.

**Cause.** The wait scanned only the regions that name the store.

**Fix.** The last look scans the whole map, and waits while it has a gap, or an unconfirmed region, that may hide keys of the store. Removal uses the same test.

**Cost.** One whole scan for each cordon. While some keys stay unreported after a reset or restore, no cordon returns, and each names those keys.

**Tests.** `TestACordonDoesNotTakeAGapForAStoreThatHoldsNothing`.

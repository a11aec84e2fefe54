# TS1: during an upgrade, a watch of the map never heard of a store's removal

**Found by** a model acting as a tester of the fixes.

**How it showed.** A store was removed while one replica still ran 94ca7c1. An upgraded replica's watch passed over the removal, so a route cache gave that store's address for good.

**Cause.** The fix for [TP5](TP5.md) kept removed stores out of every listing below cluster version 5. One function makes both the nodes' list, where that was meant, and the changes for a watch.

**Fix.** Only the whole list waits for version 5.

**Test.** `TestAWatchHearsOfARemovalAtVersion4`.

# TO1: after TI4's fix, one store's many refused regions kept another from serving

**Found by** a model acting as a tester of the fixes.

**How it showed.** A store had 1,100 regions that the map refused. A store with other keys restarted, and never served them.

**Cause.** Past 1,024 copies, an answer to a roll call named one range up to the end of all keys. [TI4](TI4.md) made every loaded region yield to any newer copy that was named.

**Fix.** A named copy counts only while its store is unaccounted for since a reset, restore or forced recovery, as nothing else lets an older copy into the map. The last range also ends where its copies do.

**Test.** `TestANamedCopyCountsOnlyIfTheMapHasForgottenSomethingSinceItShowedAllOfItsStore`.

**What it still costs.** If so many copies stay refused through one of those events, regions that lie among them and are loaded wait until the map is repaired, or that store is removed. Ignoring the range would serve an old folder there.

**Weighed since, and not built.** A folder now saves the last roll call that it came through, so a node that has served since the reset could ignore named copies. That would pass the case, and leave the same wait for a node that
was down through the reset, and after every restore. A cure needs every copy named, in pages, which the replicas would have to keep without a bound.

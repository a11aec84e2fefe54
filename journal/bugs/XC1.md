# XC1: IDs went back between two restores around an upgrade from v0.5.0

**Found by** a model acting as a tester of the fix for [BR2](BR2.md), which caused it.

**How it showed.** A backup from after the upgrade was restored, and then one from before it. The second cluster's IDs were lower than the first's.

**Cause.** The counter jumped to the floor of that moment, but its bucket kept the time of the last allocation. A restore then added the floor's rise since that time a second time.

**Fix.** From version 7 the jump drains the bucket at its own time, as a restore does. It costs nothing.

**Test.** `TestBackupsFromBeforeAndAfterVersion5GiveFloorsThatRise`.

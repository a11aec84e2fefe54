# BR1: an upgrade from v0.5.0 never ended, and no ID was handed out again

**Found by** a model acting as a tester, on the programs of 528707f1.

**How it showed.** Stores had reported 60,000 scattered IDs of their own. After the upgrade every `AllocateIDs` was told that the cluster was finishing its upgrade.

**Cause.** The leader shares its reported IDs in one command. That was cut at 2¹⁹ ranges, but the log takes 1 MiB, so it was refused for ever.

**Fix.** The payload is cut by the log's own limit in bytes, and then says that the rest are to be taken from the map. How it is applied has not changed, so a cluster that v0.6.0 left stuck is mended as soon as an upgraded replica leads.

**Cost.** Past the cut, an ID that was only ever in a refused report is forgotten, as it was past 2¹⁹ ranges.

**Test.** `TestUpgradeEndsHoweverManyIDsStoresMadeUp`, straight and through v0.6.0. The tester's case waits for "version 6", and was rerun with 7 in its place.

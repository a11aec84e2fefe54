# TF5: a new node on replicas of v0.4.0 never took a region back

**Found by** a model acting as a tester of the rules of ownership.

**How it showed.** The taker was removed before the parcel came, and the keys stayed unserved.

**Cause.** A giver waits for a record of the removal, and those replicas list no removed store.

**Fix.** The map takes only registered peers. So a taker that it shows as a peer, and that is then not listed, has been removed. The region is taken back if the map still has it unmoved, and its feeds expire.

**Test.** `TestUpgradedStorenodeTakesARegionBackOnTheLastRelease`.

**What failed.** Those replicas cannot say that a region is from a backup. So nothing is taken back until the retention point has passed a restore. A later owner that stays down
for longer than that is outdated by the giver, as it was by a giver of v0.4.0. After a reset there, the keys wait for the upgrade.

# KN5: programs of v0.7.0 undid a restore's guards

**Found by** a model that read the project's records. It was not run.

**What could happen.** Beside v0.8.0, replicas of v0.7.0 gave a backup's routes as current, opened a restore without looking for the old cluster, and passed for stopped once emptied. Blank machines believed their first greeting. A `--lost-point` that was given under v0.7.0 went on holding, though nothing can check it.

**Fix.** A replica refuses any member that does not know cluster version 8, and names the step: stop them all and start them on this release, or go through v0.8.0. Their folders and backups open as before. Entering version 9 forgets a lost point.

An emptied replica of v0.7.0 that is left running at an old address still passes for stopped. It cannot be refilled unless a replica of its own cluster answers it, and the search looks for that one.

**Tests.** `TestUpgradeOfOneReplicaIsRefusedBesideOlderOnesThanTheLastRelease/e305841f`, `TestUpgradeOfAStoppedClusterCanBeUndoneUntilTheLastReplica/e305841f` and `TestVersion9TakesBackAnEarlierWordOnALostPoint`.
`TestUpgradeMustEndBeforeARevocationOrALimitOnHolds` ran v0.7.0 beside this release, and now stops every replica. `TestUpgradeMustEndBeforeAStoreOpensARestore` was deleted for the same reason, wrongly, and a second reader put it back.

**Cost.** There is no rolling upgrade from v0.7.0. A feed that only a lost point kept expires, with an error.

**A trap.** The steps that come with version 8, such as passing the IDs that a counter forgot, ran for any entry into a version of 8 or more. They would have run again at 9. `TestVersion9RepeatsNoStepOfVersion8` shows that they do not.

# TP5: while the replicas were half upgraded, a giver took an old copy back after a reset

**Found by** a model acting as a tester of the fixes.

**How it showed.** With one replica of 94ca7c1 and new nodes, a region had gone on to a third store, which was down for 8 s during a reset. The first giver served its old copy, and the owner was refused.

**Cause.** New replicas listed removed stores at cluster version 4, where there is no roll call. So the map looked whole.

**Fix.** Removed stores are listed only from version 5, so the giver waits, as it does on [old replicas](TF5.md).

**Test.** `TestRemovedStoresAreListedOnlyOnceThereAreRollCalls`.

# RT12: a raftstore that was given up was a second owner

- **Found by:** A model acting as tester, on the real programs.
- **How it showed:** After a restore it served keys that had been made anew elsewhere, and the status was healthy.
- **Cause:** The backup's table of stores was taken for the whole truth.
- **Fix:** A cluster without claims removes, as it opens, each store that a [roll](../ownership/rolls.md) shows as removed.
- **Cost:** That of [rolls](../ownership/rolls.md#cost).
- **Test:** `TestARestoreLearnsFromReplicatedStores`: "a store that was given up stays out", and `TestStoresThatGaveEachOtherUpOpenNoCluster`.

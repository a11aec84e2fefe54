# RT10: an empty folder locked the true one out

- **Found by:** A model acting as tester, on the real programs.
- **How it showed:** A raftstore that was newer than the backup started once on an empty folder. Its own was then refused as old.
- **Cause:** The backup's table of stores was taken for the whole truth.
- **Fix:** A store that a [roll](../ownership/rolls.md) names cannot register with an empty folder. `--time-floor` no longer opens a cluster whose backup has replicated folders.
- **Cost:** That of [rolls](../ownership/rolls.md#cost).
- **Test:** `TestARestoreLearnsFromReplicatedStores`: "a late store keeps its keys and its ID".

# OW4: a restored cluster let in any cluster's folder

- **Found by:** A model acting as tester, on the real programs.
- **How it showed:** An unrelated raftstore with the wrong endpoints served its own values, and a feed missed a write.
- **Cause:** A restore switched the check of a folder's cluster off, for good if the folder was replicated.
- **Fix:** The folder must be of an ancestor, or its [roll](../ownership/rolls.md) must share one.
- **Cost:** A folder without a roll, from another restore of the same backup, needs the operator's word ([XR6](XR6.md)).
- **Test:** `TestARestoreLearnsFromReplicatedStores` and `TestARestoreLearnsFromStoresWithClaims`: "another cluster's folder stays out".

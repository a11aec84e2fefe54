# RT9: a late raftstore was a second owner

- **Found by:** A model acting as tester, on the real programs.
- **How it showed:** A survey made its keys anew before it had come back from a restore. It then served them too.
- **Cause:** The backup's table of stores was taken for the whole truth.
- **Fix:** [Rolls](../ownership/rolls.md) put it in the table, so a survey waits for it. One that no roll named is refused once a survey has made keys anew.
- **Cost:** That of [rolls](../ownership/rolls.md#cost).
- **Test:** `TestARestoreLearnsFromReplicatedStores`: "a late store keeps its keys and its ID", and `TestALateFolderIsHeldToTheSameTest`.

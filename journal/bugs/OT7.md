# OT7: a restored cluster could not open if no folder was left

- **Found by:** A model acting as tester, on the real programs.
- **How it showed:** New stores were told to wait until it was open, and it waited for a store.
- **Cause:** Both examples refused every empty folder while the cluster was closed.
- **Fix:** One check in the client serves both, and lets a store in once every other has been given up.
- **Cost:** None.
- **Test:** `TestARestoreLearnsFromStoresWithClaims` and `TestARestoreLearnsFromReplicatedStores`: "a new store opens it if no other is left".

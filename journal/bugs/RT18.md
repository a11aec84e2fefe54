# RT18: the advised survey brought old values back

- **Found by:** A model acting as tester, on the real programs.
- **How it showed:** A store that was given up after the backup came back, and its successor was slow. The command that the status gave opened the cluster without the successor, with no consent.
- **Cause:** The backup's table of stores was taken for the whole truth.
- **Fix:** [Rolls](../ownership/rolls.md) add the successor to the table, and show that the other store is gone. The replicas stay closed while a store is neither named nor given up. `quarry restore` no longer prints the backup's list.
- **Cost:** That of [rolls](../ownership/rolls.md#cost).
- **Test:** `TestARestoreLearnsFromStoresWithClaims`, which runs the advice as printed.

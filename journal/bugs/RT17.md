# RT17: one newer peer that was down stopped a route

- **Found by:** A model that read the code, and another that then showed it on the real programs.
- **How it showed:** After a restore the map refused a region's reports, since they named a peer that had not registered.
- **Cause:** The backup's table of stores was taken for the whole truth.
- **Fix:** [Rolls](../ownership/rolls.md) put the peer in the table, as awaited. Stores without folders keep no rolls, so theirs must still register or be given up.
- **Cost:** That of [rolls](../ownership/rolls.md#cost).
- **Test:** `TestARestoreLearnsFromReplicatedStores`: "a majority serves without a newer peer".

# RT15: a store that was never given up could rejoin

- **Found by:** A model acting as tester, on the real programs.
- **How it showed:** `-rejoin` under a new ID turned the claims of a store that was newer than the backup into spares.
- **Cause:** `storenode` took "not listed" for "given up".
- **Fix:** In a cluster that has been restored, the old ID must be known to have been removed.
- **Cost:** The folder of an unrelated cluster needs a `quarry store remove` of its old ID there too.
- **Test:** `TestARestoreLearnsFromStoresWithClaims`: "a store that is not listed does not rejoin".

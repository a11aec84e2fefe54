# CM1: a plain removal took the last copy

- **Found by:** A model acting as tester, on the real programs.
- **How it showed:** A folder rejoined, and was drained and removed before the survey. Its keys were then made anew, empty.
- **Cause:** A store with only spares said that it held nothing.
- **Fix:** It also says that it has spares. It is then not removed while a survey is due, or the map shows keys without a live owner.
- **Cost:** One field in a store's report, and one in the snapshot.
- **Test:** `TestTheBestCopyOfLostKeysIsGranted`: "no plain removal takes the last".

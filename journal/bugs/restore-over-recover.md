# A restore overwrote the folder of a recovery

- **Found by:** A model acting as tester, from reading. The test then showed it.
- **How it showed:** `restore` into the folder that `recover` had just written replaced the newer state with the backup's, without a word.
- **Cause:** A finished seed counted among the files that an empty folder may have.
- **Fix:** Both commands refuse such a folder. One that a killed restore left unfinished can still be used again.
- **Cost:** To repeat a restore, empty its folder first.
- **Test:** `TestARestoreDoesNotOverwriteARecovery`.

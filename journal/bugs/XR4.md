# XR4: an abandoned restore made an old folder the newest

- **Found by:** A model acting as tester, on the real programs.
- **How it showed:** An old copy of a store's folder answered the survey of a restore that never opened. The next restore let it in, refused the true folder, and lost a write.
- **Cause:** Marks were compared as if they lay on one line. A copy that goes to a restored cluster starts a branch, on which every mark is above those that it lacks.
- **Fix:** A folder keeps its [departures](../ownership/departures.md), and is old unless it has been through every mark that its store is known to have shown. That also covers a restore that did open, such as a trial on copies of the volumes.
- **Cost:** A field in each folder, which a store with its own `RegisterFolder` must save too, and section 138 of snapshots. A folder that was accepted as old needs that consent again, if the same backup is restored again.
- **Test:** `TestASecondRestoreOfABackup`: "a copy that answered the first is still old" and "so is one that served in the first". The model is `TestNoRestoreMakesAnOldFolderNew`.

# XR6: another cluster's folder without a roll was let in

- **Found by:** A model acting as tester, on the real programs.
- **How it showed:** Once a survey had named a store, another cluster's folder with that store ID was let in if it had no roll, as under v0.6.0. The true folder was then refused as old.
- **Cause:** To name a store counted as consent to any folder with its ID.
- **Fix:** A folder gets in only if it has been in a cluster that is known to be [kin](XR2.md). One from a restore that v0.6.0 made cannot show that, and looks like a stranger's. The operator then names that cluster, with `--accept-cluster`.
- **Cost:** That flag, at a second restore of one backup, for folders that keep neither a roll nor departures.
- **Test:** `TestASecondRestoreOfABackup`: "a folder with no roll needs its cluster's name".

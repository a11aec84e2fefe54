# KB1: `sqlitecopy` took another cluster's file after a restore

**Found by** a model acting as a tester, on the programs of 94ca7c1.

**How it showed.** While a cluster reported a recent restore, the example went on with a copy from any cluster, and mixed the two.

**Cause.** A restore gives a new cluster ID and kept no record of the old one, so the example accepted every file that was older than the restore.

**Fix.** The state keeps the IDs that it was restored from, and `RestoredFrom` gives them. The file records them too, so that two restores of one backup count as related. A cluster that an earlier release restored has no such record, so a copy that has not resumed since needs `-reseed`.

**Test.** `TestTheCopyIsExactAtEachResolvedTimestamp` in the example, `TestRestoringABackup` and `TestRecoveringAfterAMajorityIsLost`.

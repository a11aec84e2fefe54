# WR4: an old replica without a majority passed for one that had removed no store

- **Found by:** A model acting as tester, on the real programs.
- **How it showed:** A restore opened on a store that the old cluster had given up. The old majority came back, and two stores confirmed writes to one key.
- **Cause:** The check of [ZR3](ZR3.md) dropped the error of its question.
- **Fix:** The survey refuses, and says to stop the old replicas.
- **Cost:** A surviving old replica must be stopped before a survey opens the new cluster, as the manual already said.
- **Test:** `TestASurveyMakesSureThatTheOldClusterHasStopped`: "a replica without a majority vouches for no store".

# ZR12: the survey command of v0.6.0 made keys anew beside the old cluster

- **Found by:** A model acting as tester, on the real programs.
- **How it showed:** Two stores confirmed writes to one key.
- **Cause:** Only the client asks the old replicas.
- **Fix:** While there are any to ask, `FinishSurvey` requires the caller's word that it has.
- **Cost:** A new field. The command and SDK of v0.6.0 cannot finish such a survey, and are told to upgrade.
- **Test:** `TestASurveyMakesSureThatTheOldClusterHasStopped`: "a client that has not asked cannot finish it".

# ZR10: keys were made anew beside old replicas of another certificate authority

- **Found by:** A model acting as tester, on the real programs.
- **How it showed:** Two stores confirmed writes to one key.
- **Cause:** A handshake that failed counted as silence.
- **Fix:** Only an address that accepts no connection is silent. Beside a server that gives no status, and is not a member of the new cluster, a survey refuses. So that an unrelated server cannot stop surveys for good, `--unrelated ADDRESS` takes the operator's word. It does not pass a replica that does identify itself.
- **Cost:** A paused old replica, or a proxy that outlives one, stops a survey until it is ended or named.
- **Test:** `TestASurveyMakesSureThatTheOldClusterHasStopped`: "a server that it cannot identify is not silence".

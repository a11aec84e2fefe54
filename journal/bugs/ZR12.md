# ZR12: the survey command of v0.6.0 makes keys anew beside the old cluster

- **Found by:** A model acting as tester, on the real programs.
- **How it shows:** Two stores confirm writes to one key.
- **Cause:** Only the client asks the old replicas.
- **State:** Open, and not tried. `FinishSurvey` could require the caller's word that it has asked. No test here shows it.

# KC7: a disk from during a survey got its grant again

- **Found by:** A model that read the code, and another that then showed it on the real programs.
- **How it showed:** A replicated store without marks, on a copy that was taken during a survey, was told a second time to make keys anew.
- **Cause:** Any disk that had joined the survey got the grants.
- **Fix:** Without marks, only the process that answered gets them.
- **Cost:** If that process ends before it has the plan, the keys need another survey.
- **Test:** `TestADiskFromDuringASurveyGetsNoGrantAgain`.

# RT13: a survey said that nothing was lost

- **Found by:** A model acting as tester, on the real programs.
- **How it showed:** A command whose survey another had finished printed an empty plan.
- **Cause:** Only the leader's draft had a summary, and the command made up an empty one.
- **Fix:** The summary is logged with the plan, and every caller is shown that.
- **Cost:** Up to 64 KiB more in a plan.
- **Test:** `TestASurveyThatAnotherFinishesShowsItsLosses`.

# VR5. `member replace` gave up at once during an election

- **Found by** a model acting as tester, with real processes.
- **How it showed.** Just after a vouch, it said that no replica leads.
- **Cause.** It took one survey.
- **Fix.** It waits for a leader until `--timeout`.
- **Cost.** It takes that long to fail without one.
- **Test.** `TestAReplacementWaitsForALeaderUntilItsTimeout`.

# JO1. Following the manual from three voters to one lost acknowledged writes

- **Found by** a model acting as tester, with real processes.
- **How it showed.** The replica with the highest `APPLIED` was stopped first, and the other two went on acknowledging. `recover` took its folder with no word, and the new cluster lacked 7 to 9 writes of 90, in 8 runs of 8.
- **Cause.** The advice was for survivors without a majority, and `recover` asked only whether the folder was whole.
- **Fix.** It accepts a folder only if it [can show that it is the newest](../consensus/recovering-a-folder.md), or with `--may-be-behind`. The manual shrinks to two voters first.
- **Cost.** One more flag after a disaster.
- **Test.** `TestRecoverTakesOneVoterOfThreeOnlyIfToldThatItMayBeBehind`, `TestGoingFromThreeVotersToOneLosesNoWrite`, `TestRecoverDoubtsAVoterOfAPairThatHasSinceGrown`.

# TC5: status advised a forced recovery where only a learner had a log

**Found by** a model acting as a tester, on the programs of 94ca7c1.

**How it showed.** Every voter's disk was lost. `force-recover` succeeded, and left a cluster in which nobody could lead.

**Cause.** Neither the advice nor the command asked whether any voter had a log, and the command took any phase but `recovering` for success.

**Fix.** Status names `quarry recover` on a learner's folder. The command refuses without a voter to go on from, and succeeds only once there is a leader. It costs nothing.

**Test.** `TestWhichAnswersAreEnough`, `TestWhoFoundsALineage`.

**What failed, and wrong guesses.** Nothing.

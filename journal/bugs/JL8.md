# JL8: a survey of the rated map did not fit a replica

**Found by** a model acting as a tester, on the programs of v0.8.0.

**How it showed.** `quarry survey` on 2 million regions with three copies each took the leader to 3.5 GiB, where the manual gives it 2. It handed over midway, and all answers were sent again.

**Cause.** The leader kept every claim on the heap with its keys, and made several lists of them for the plan. It also decoded all 600 stores' pages at once.

**Fix.** Answers go to the leader's disk, and the plan is made in passes over them: see [the decision](../ownership/surveys-on-disk.md). Pages are decoded one at a time.
The leader of the case now peaks at 899 MiB, against 646 with no survey, and keeps its lead. Reports still paused once for 1.2 to 1.4 s, which was not traced: the case's 600 stores make their lists in one process, on the replicas' four cores.

**Cost.** The leader needs three times the compressed answers free in its data folder. If it lacks that, or cannot read them back, the survey says so and no plan is made.

**Test.** `TestASurveyKeepsNoClaimsInMemory`, `TestClaimsComeBackWholeAndInOrderFromManyRuns`, `TestNoPlanIsMadeFromAnswersThatTheDiskHasDamaged`, `TestAnswersWaitForRoomOnTheLeadersDisk`, `TestAnswersLeaveTheDiskWhenTheyAreOfNoUse`.

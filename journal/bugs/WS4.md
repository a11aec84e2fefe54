# WS4: a learner's copy hid lost keys

**Found by** a model acting as a tester, on the programs of bd86682e.

**How it showed.** The only peer died after a learner had its snapshot, and was given up. Surveys listed nothing, and nobody served the keys.

**Cause.** Any copy that is not superseded ([OW2](OW2.md)) counted as an owner, even one that can never have a leader.

**Fix.** A survey names the keys of which no copy has a leader, or enough peers to elect one, with their stores and the next steps. That covers the last of a minority too, and [ZS3](ZS3.md).
The rule asks nothing of the map, and changes nothing in the plan. Deleting more copies was tried for ZS3, and lost live data ([ZS11](ZS11.md), [WS2](WS2.md)).

**Cost.** The keys are made anew only once that store has been given up too. The tester's case expects that of the first survey, and so still fails.
A region that is between leaders in the middle of a change of peers can be named in error, so the advice is to survey twice.

**Test.** `TestKeysThatCanElectNoLeaderAreNamedAndKept`, in internal/replica/plan.

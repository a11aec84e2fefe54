# KC33: a cancelled order can leave an extra peer

**Found by** a model reading the project's records.

**How it shows.** A move is cancelled once its new store is a learner. A minute later the learner is still there, though a planner runs.

**Cause.** Cancelling undoes no step, and without a rule or `--peers` the planner has no count to restore.

**Fix.** A planner [saves the number of peers](../placement/unattended-planner.md#the-number-of-peers) where the map makes it evident. Elsewhere the extra copy still stays, and the plan names the flag: `go run ./test/known KC33`. To drop it there would make [KN7](KN7.md) worse.

**Test.** `TestAPlannerWithNoRuleMergesEmptyRegionsAndDropsTheCopyOfAnUnfinishedMove`.

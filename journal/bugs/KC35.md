# KC35: a reset was tested on one replica, and a rolling restart could skip a leader

**Found by** a model that read the project's records. Another, which had not changed the tests, ran their earlier forms, under `-race`.

**Runs.** Both earlier forms passed once, on two cores beside load. They were wrong all the same: each took a leader to last.

**Fix.** `TestResettingARangeAfterAWrongReport` has three replicas again, and accepts a refusal only if the term has risen. `TestRollingRestartReachesNoClient` hands over again after another election, so that each replica is stopped as leader.
Both passed 2 of 2 on one core beside three spinning processes.

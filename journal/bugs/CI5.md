# CI5: under TLS, a simulator's worker could leave before the run began

**Found by** running the simulator's tests on a busy machine, once in 16 runs.

**How it showed.** "store_host-2 did not connect within 1m0s".

**Cause,** by reading, since the worker's log was gone. Until a listener has learnt the revocations, it gives callers no role after half a second. The coordinator then hung up, which a worker took for the end of the run.

**Fix.** A worker that has been asked nothing dials again. One with a wrong certificate now tries until its time is up, and says why, where it used to end with no word.

**Test.** `TestAWorkerThatIsTurnedAwayBeforeAnyQuestionDialsAgain`.

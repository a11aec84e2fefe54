# TK3: a write that was under way failed at once after a forced recovery

**Found by** a model acting as a tester.

**How it showed.** `RegisterStore`, with a timeout of 3 minutes, was sent to a leader as it died. The recovery lost 200 entries, and the call ended with "the cluster no longer remembers".

**Cause.** Its ID had a position from the lost log. No try runs before its position, and the refusal was the same as for a write that has been forgotten.

**Fix.** The refusal has a cause of its own, at which the Go client repeats the try. Each try is an entry, so the log gets there. If far more was lost than is written within the timeout, the call still fails, at its timeout.

**Test.** `TestAWriteInDoubtIsRepeatedUntilTheLogReachesItsPosition`, `TestAForgottenWriteDoesNotRunAgain`.

**Rejected.** With a new ID, a late try of the old one could run too. Running the try early would let it run again once it has been forgotten.

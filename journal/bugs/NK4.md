# NK4: a leader withheld the log that its region needed

**Found by** a model acting as tester, on the first fixes, before any release had the bug.

**How it showed.** A hashistore peer was removed and added again within 2 s, while its appends were late. The leader restarted, and the region never served again.

**Cause.** The peer was promoted on an answer from before its removal. A restarted leader knows of no commit, so the fix of [JK4](JK4.md) took the old removal for a pending one.

**Fix.** A learner lags until it has the entry that added it, and a leader withholds only a removal of its own term.

**Tests.** `TestALearnerLagsUntilItHasTheEntryThatAddedIt` and `TestAPeerLearnsOfItsRemovalOnlyOnceThatHasCommitted`.

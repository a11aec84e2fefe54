# GR4: a sink forgot an aborted marker that readers had had

**Found by** a model acting as a tester, on the fixes of this release.

**How it showed.** A sink ended with its marker's transaction open. After a restore, changes followed that marker, or a subscription that continued from it was refused.

**Cause.** The search passed over aborted markers, since one could stand behind a loss.

**Fix.** None is [written behind a loss](NA4.md) any more, so every marker counts, and the code that judged them is gone.

**Cost.** An aborted marker that a sink of v0.8.0 left behind a loss counts too, as it did for that release.

**Test.** `TestAMarkerThatWasAbortedStillCoversChanges`, which replaces the test of the opposite rule.

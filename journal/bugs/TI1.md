# TI1: a wrong report made an outdated copy forget its true leader

**Found by** a model acting as a tester of the fixes.

**How it showed.** After a wrong report and a reset, with the true leader down, the outdated copy served an old value and confirmed a write that was then lost.

**Cause.** A region remembered only the last store that had outdated it, and waits for no other store that is down.

**Fix.** It remembers all of them. Any of those that is down keeps it unserved after a reset, until it is back or removed. For a copy that only ever heard of the wrong report, see [TI4](TI4.md).

**Test.** `TestAnOutdatedCopyWaitsForEveryRivalThatIsDown`.

**What failed.** A first test on a cluster passed without the fix: its stopped store did not count as down yet, and was waited for anyway.

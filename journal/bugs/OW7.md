# OW7: chores sleep nine times as long as an outage

**Found by** a model acting as tester.

**How it shows.** The replica is paused for 8 s. Sizes in the map are still old 25 s after later writes.

**Cause.** raftstore's `every` sleeps nine times a chore's wall time, waiting included.

**Still open: no fix has been tried.**

**Case.** `TestOW7_SometimesSizesAreReportedAgainAfterAnOutage`, in test/known/stores.

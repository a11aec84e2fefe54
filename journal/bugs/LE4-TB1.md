# LE4, TB1: the small example store hid its lost history

**Found by** a model acting as a tester, on the programs of 94ca7c1.

**How it showed.** After a reset, or if it was started before its predecessor stopped, a feed skipped changes with no error.

**Cause.** It took a gap for a first start, and took its horizon before the fence.

**Fix.** It has run before if the cluster lists it. It takes its horizon and its term after the fence, and serves once the map has saved its region.

**Test.** `TestTheSmallExampleStoreAdmitsItsLostHistory`.

# TI3: a store that had named the only copy was removed once it was down

**Found by** a model acting as a tester of the fixes.

**How it showed.** After a wrong report, `quarry store remove` was refused because the store named a copy. Once the store was down, the same command passed without `--give-up-keys`.

**Cause.** For a store that is down, the check read only the map.

**Fix.** Its last answer stands. If that named any copy, it must be started or given up, even if the copy has left since. [TF9](TF9.md) covers one that was never asked.

**Test.** `TestADownStoreIsRemovedOnlyIfTheMapShowsItsKeysElsewhere`.

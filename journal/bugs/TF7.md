# TF7: what 94ca7c1 had forgotten was not guarded after an upgrade

**Found by** a model acting as a tester of the fixes.

**How it showed.** After a reset or restore on that release, the upgraded cluster removed the only copy of some keys without `--give-up-keys`, and never made the gap anew.

**Cause.** Roll calls began only at a reset or restore under cluster version 5.

**Fix.** The rise to that version counts as a reset if there are stores, and as a restore if there has been one. It costs one roll call, and after a restore the pending orders.

**Test.** `TestWhatAnEarlierVersionForgotIsAskedForAfterAnUpgrade`.

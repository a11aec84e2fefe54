# JW6: a standby sink wrote to a folder that it had not checked

**Found by** a model acting as a tester, on the programs of 53a99d6f.

**How it showed.** A standby's volume was unmounted. It made the folder anew on the disk beneath and saved checkpoints, and the true folder got markers past those changes.

**Cause.** The folder's ID was read once, when the process started.

**Fix.** Each run reads the ID again before it creates anything, and then compares how far the folder goes with the checkpoint's bookmark. See [the decision](../subscriptions/sinks-prove-continuity.md).

**Cost.** A few directory listings for each run.

**Test.** `TestAStandbyMakesNoFolderWhereItsOwnHasGone`, and the swapped and emptied cells of `TestThirdPartyAFolderThroughEveryEvent`.

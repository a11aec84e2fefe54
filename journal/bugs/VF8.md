# VF8: a folder without its dot folders dropped a new subscription's contents

**Found by** a model acting as a tester, on the programs of cdbbc799. It came with the fix of [ZF9](ZF9.md).

**How it showed.** After `cp -r old/* new/`, a subscription that was made again lost 20 of 20 keys.

**Cause.** A folder that named no owner was claimed, and its markers then passed for the new owner's.

**Fix.** A folder with markers and no source is judged as one of v0.6.0 is.

**Cost.** Such a copy needs `--after`, even for its own subscription.

**Test.** `TestAFolderThatNamesNoSourceIsJudgedByItsMarkers`.

# NF9: a restored group of v0.6.0 continued a later group's folder

**Found by** a model acting as a tester, on the programs of 61b0db39. It is [VF6](VF6.md) by another road.

**How it showed.** On v0.6.0 a group was made again, with another cut, after the backup. The restore brought the old one back, and 20 of 20 changes were in no file.

**Cause.** VF6's rule left out subscriptions that have no ID.

**Fix.** It holds whenever `--after` is given.

**Cost.** After a restore, any group whose folder only v0.6.0 has written will usually need a new one.

**Test.** `TestAFolderThatNamesNoSourceIsJudgedByItsMarkers`.

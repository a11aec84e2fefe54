# VF6: a folder of v0.6.0 was continued with other cuts

**Found by** a model acting as a tester, on the programs of cdbbc799. It is what [ZF1](ZF1.md) left.

**How it showed.** After a restore, a group was made again with another cut. 20 of 20 changes were in no file.

**Cause.** Such a folder does not say which keys each part had, and `--after` was taken as the operator's word for them.

**Fix.** A later group may continue it only if every part has the same last marker, since the cuts then do not matter.

**Cost.** Most such groups need a new folder, even with the right cuts. The first case's control expects those to be admitted, and so now fails.

**Test.** `TestAFolderThatNamesNoSourceIsJudgedByItsMarkers`.

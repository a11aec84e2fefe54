# WS2: a survey deleted the last copy of keys that it had not listed as lost

**Found by** a model acting as tester, before any release had the bug.

**How it shows.** A peer that missed a split has the last copy of both pieces. The survey lists the left one, and the store deletes both.

**Cause.** The fix for [ZS3](ZS3.md) outranked part of a copy, and a store can delete only all of one.

**Fix.** That fix is undone.

**Cost.** ZS3 is open again.

**Test.** `TestACopyStaysWhileItsStoreIsAPeerOfAnyPiece`, in internal/replica/surveying.

**A second road,** which a model found by reading. If the map was wrong, or two former peers' copies overlapped, a superseded copy was deleted while only an older one kept some of its keys from being listed.
A copy now goes only if each of its keys is listed as lost, or is kept in newer copies alone. `TestWhateverTheMapSaysNoNewestCopyIsDeletedUnlisted`, in internal/replica/plan, shows it. It was not shown on the real programs.

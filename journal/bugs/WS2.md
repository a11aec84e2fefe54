# WS2: a survey deleted the last copy of keys that it had not listed as lost

**Found by** a model acting as tester, before any release had the bug.

**How it shows.** A peer that missed a split has the last copy of both pieces. The survey lists the left one, and the store deletes both.

**Cause.** The fix for [ZS3](ZS3.md) outranked part of a copy, and a store can delete only all of one.

**Fix.** That fix is undone.

**Cost.** ZS3 is open again.

**Test.** `TestACopyStaysWhileItsStoreIsAPeerOfAnyPiece`, in internal/replica/surveying.

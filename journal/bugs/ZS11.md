# ZS11: a survey that gave up keys deleted a live region

**Found by** a model acting as tester, before any release had the bug.

**How it shows.** A raftstore answers with a former peer's copy. While the survey waits for another store, it is added again, the region splits, and it becomes the right piece's only peer. The left piece is lost. The plan makes both anew, and a confirmed write is gone.

**Cause.** Since the fix for [ZS3](ZS3.md), a whole copy was superseded on the map's word about its first key. But an answer also stands for whatever the store is sent of those keys later.

**Fix.** A copy is superseded only up to the first piece for which the map names its store. The rest counts as held, so it is neither granted nor outranked. Sparing the piece in the store was tried first, and dropped: the plan would still have granted its keys to another.
A copy that has applied its own removal is superseded even if the map has been reset, so raftstore takes nothing in its place during a survey.

**Cost.** Keys that are lost beyond that piece are listed only by a second survey. A store whose copy has applied its own removal can be added again only after the survey.

**Test.** `TestAPlanLeavesAStoreThePiecesThatItMayHaveGotSince`, in internal/replica/surveying, and `TestNothingReplacesARemovedCopyInASurvey`, in examples/raftstore.

# ZS11: a survey that gave up keys deleted a live region

**Found by** a model acting as tester, before any release had the bug.

**How it shows.** A raftstore answers with a former peer's copy. While the survey waits for another store, it is added again, the region splits, and it becomes the right piece's only peer. The left piece is lost. The plan makes both anew, and a confirmed write is gone.

**Cause.** Since the fix for [ZS3](ZS3.md), a whole copy was superseded on the map's word about its first key. But an answer also stands for whatever the store is sent of those keys later.

**Fix.** The fix for ZS3 is undone, and a raftstore in a survey takes a snapshot only as a voter, so a former peer cannot come back until the survey ends.
Superseding a copy only up to the first piece that names its store was tried first, and left [WS1](WS1.md) and [WS2](WS2.md).

**Cost.** ZS3 is open again, and a move to a former peer waits for the survey's end. The first case awaits such a move, so it no longer gets past its set-up.

**Test.** `TestACopyStaysWhileItsStoreIsAPeerOfAnyPiece`, in internal/replica/surveying, and `TestAFormerPeerJoinsNoRegionInASurvey`, in examples/raftstore.

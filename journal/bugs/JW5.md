# JW5: unfinished snapshots were never deleted

**Found by** a model acting as tester, on the programs of 53a99d6f.

**How it showed.** Each kill during a hashistore snapshot left its folder on the disk for good.

**Cause.** The library only warns of them, and leaves one too if it cancels on a full disk.

**Fix.** They are deleted at each start, and whenever a snapshot fails.

**Test.** `TestUnfinishedSnapshotsAreDeleted`.

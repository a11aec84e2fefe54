# JO3: one full disk ended a series of backups

**Found by** a model acting as a tester.

**How it showed.** Every backup failed at the replica that had no room, though two others had. The status named no problem.

**Cause.** The replica called the request invalid, so the client tried no other.

**Fix.** The client then asks the leader, which serves for replicas of v0.8.0 too. The replica remembers about how large the snapshot was, and its health names the disk until that much is free or a snapshot has been written.

**Cost.** If the leader has no room either, no third replica is tried. A full disk is named only once a backup has met it, and not under a quota that `statfs` does not show.

**What failed.** Calling the replica unavailable: a client stays with one that answers its pings, and the case failed as before.

**Tests.** `TestABackupLeavesAFollowerWhoseDiskIsFull` and `TestAReplicaWithNoRoomForABackupSaysSoUntilItHasSome`.

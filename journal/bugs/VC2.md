# VC2. A backup stayed on a follower whose disk hung

- **Found by** a model acting as tester, with real processes.
- **How it showed.** In a quiet cluster with two sound replicas, a backup still waited after a minute. Under load it stalled for 25 s, and then often failed.
- **Cause.** Clients left a replica only once its reads stuck, and reads need no disk. The replica never gave up waiting for the snapshot. A try that failed late had used up the time for another.
- **Fix.** If a write of the log, or a step of a snapshot, has taken 5 s, the replica refuses backups, tells clients that it is stuck, and says so in its status. A backup's timeout begins again at its first failure. The tester's cases then took 5.0 and 5.3 s.
- **Cost.** A few atomic operations at each tick. Such a replica's readers move too, to the leader if there is no other. A backup can take one try longer to fail.
- **Not covered.** A disk that hangs only once the backup's bytes have begun to flow. That was not tried.
- **Tests.** `TestABackupLeavesAReplicaWhoseDiskHangs`, `TestABackupDoesNotWaitForASnapshotThatHangs`, `TestABackupWaitsForASnapshotThatIsOnlySlow`.

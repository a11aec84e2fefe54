# MB2. A half-refilled folder counted as a sound disk

- **Found by** a model acting as tester, with real processes.
- **How it showed.** In a cluster that had grown from one voter, that replica was emptied, and restarted once it had the leader's
  snapshot. The snapshot named it as the only voter, so it elected itself and handed out ID 1. In any cluster, two emptied disks
  of three were not refused if one had received a snapshot.
- **Cause.** The folder was marked as found empty, but only vouching read the mark. Recovery asked whether the log was empty.
- **Fix.** `identity.flaw` alone says whether a folder is whole. The members of a new cluster start out empty too, and a crash
  would then have left a majority of them marked for good. So one that is fenced before anything has been committed drops the mark at once.
- **Cost.** A majority of disks that are all being refilled no longer goes on by itself, even if they happen to hold everything.
- **Tests.** `TestAHalfRefilledReplicaDoesNotLeadAlone`, `TestAHalfRefilledDiskCountsAsLost`. `TestANewClusterSurvivesACrashAtAnyMoment` guards the exception.

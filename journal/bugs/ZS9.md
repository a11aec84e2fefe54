# ZS9: silent snapshots were given up one after another

**Found by** a model acting as tester.

**How it shows.** A leader dies silently with four snapshots on their way to a follower. Writes are back after 41 s, against 4 s if its connections are closed.

**Cause.** A store takes one snapshot at a time, and each one's 10 s of silence began only in its turn.

**Fix.** A snapshot is refused in its turn if its sender's link has fallen silent or been replaced meanwhile. Reading all at once was turned down, since each is kept in memory.

**Cost.** The one that is being read still takes its 10 s.

**Test.** `TestASnapshotWhoseSenderHasGoneIsNotWaitedFor`, in examples/raftstore.

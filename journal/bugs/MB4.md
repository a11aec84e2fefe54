# MB4. A leader whose snapshot hung refilled nobody

- **Found by** a model acting as tester, with real processes.
- **How it showed.** An emptied follower stayed at position 0 while the leader's write of a snapshot hung and its log worked.
- **Cause.** No snapshot was sent while another was being written.
- **Fix.** The current one is sent. The log that follows it is kept until the snapshot after next in any case.
- **Cost.** A transfer that begins during a write has one interval between snapshots to finish in, as one that began just before it always had.
- **Test.** `TestALeaderWhoseSnapshotHangsRefillsAFollower`.

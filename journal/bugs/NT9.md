# NT9: a replica that waited to join asked nobody for revocations

**Found by** a model acting as a tester, which tried to break that day's fixes.

**How it showed.** While the members had no leader, a revoked administrator took its profile, and founded a cluster on it.

**Cause.** It asked only members and former members.

**Fix.** It asks the addresses of `--join`.

**Test.** `TestAReplicaThatWaitsToJoinAsksForRevocations`.

**Cost.** None.

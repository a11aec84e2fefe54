# RT2: a feed resumed over a gap

- **Found by:** A model that read the code, and another that then showed it on the real programs.
- **How it showed:** With an old folder and `--keep-feeds`, a feed resolved past a lost write. After [RT1](RT1.md), one that resumed from above the floor missed writes.
- **Cause:** Nothing checked the operator's word. And a timestamp does not say which cluster handed it out.
- **Fix:** [Rolls](../ownership/rolls.md) check the word: an old folder is refused, the keys of a store that was given up expire, and so do feeds that another restore expired.
- **What is left:** the cases of [RT1](RT1.md) and [RT3](RT3.md). A subscriber that got a timestamp from the old cluster sends the same request as one that got it from the new, and the second must go on. One that names its cluster is refused.
  So is one that resumes a named subscription which the restore expired, in Go, in a shell or as a sink: `TestAnExpiredSubscriptionTakesNoTimestampFromAfterTheRestore`. Only the client can tell that from a new start with the contents, so gRPC subscribers are not covered.
- **Cost:** None.
- **Test:** `TestARestoreLearnsFromStoresWithClaims`, and `TestARollShowsThatAnotherRestoreExpiredFeeds`.

## Later: a bare timestamp is refused

What was left needs a store that the restore did without, since any other shows the jump. So the replicas say when they were restored if they opened without one, on an old folder, or with keys made anew. [A tester](NU1-NU9.md) broke the first form of this.
A start that is later than that must then name its cluster, unless it asks for all the contents. The Go client, the feed servers and the creation of a subscription each refuse one. A receipt names no cluster, but its token shows whether it is from before the restore.

| Option | Verdict |
|---|---|
| Refuse on every cluster that was ever restored | It would stop programs after restores in which no timestamp can repeat |
| Refuse only for a while | A jump can be of any length |
| Let a client vouch for timestamps past the first that it was given | One that retries until the cluster has reached its old timestamp would vouch for that |
| Give each cluster its own low bits | Timestamps that are ahead of the clock run through all of them |

**Cost.** On such a cluster, for good, `--after TIMESTAMP` needs `--cluster`, and `After` needs `ClusterID`, unless [the cluster has just given it](NU3.md).

**Left.** An ID that is read afresh, and not saved with the timestamp, passes, and v0.8.0's SDK sends such a one. So does any start after a restore with `--time-floor`, which is the operator's word. And if every store was down throughout the jump, a feed's starting timestamp can be past it, with no store lost.

**Test.** `TestATimestampThatALostClusterMayHaveGivenNeedsItsCluster`.

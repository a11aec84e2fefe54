# KC47: stores on disks from before the backup could not return

- **Found by:** A model that read the code.
- **How it showed:** If every disk came from an older copy, stores with claims had to rejoin under new IDs, and replicated ones could not start at all.
- **Cause:** An old folder was refused, and nothing accepted the risk.
- **Fix:** `quarry survey --accept-old-folders` does. Feeds then expire.
- **Cost:** One flag.
- **Test:** `TestARestoreLearnsFromStoresWithClaims`: "an old folder needs consent".
- **Still open** for replicated stores: see [XR1](XR1.md). No plan ranks replicated copies, so one that was accepted could lead keys that have moved. That needs a survey which ranks them.
  [Lifting the refusal](../../experiments/stores/accept-old-peers.patch) was tried. The case passes, but with a region that had moved since the copy, both stores served it, in one run of two.
  A survey cannot stand in the way, since a cluster of replicated stores opens as soon as they have registered, and a sole peer then elects itself. It would first have to wait for a plan, and a plan would have to cut a copy of which only some keys have moved.
  [Ranking in the store](../../experiments/stores/rank-old-peers.patch) was tried next: before it serves, raftstore asks every store that has come back for its copy of each first key, and drops its own if that leaves it out. The case and the moved region then passed, in three runs each.
  But where the region had split, and only the second piece had moved, both stores served that, in three runs of three. To drop the whole copy would lose the first piece, and to cut it needs a step outside the region's log. The replicas would also have to go on refusing every store that has no such code.
  Two smaller rules failed on paper. To drop each copy that the backup's map shows to have moved misses a move after the backup. To accept the folder of a cluster's only store is safe, and would pass the case, but helps no cluster that replicates anything.
  The case is in `test/known/restores`.

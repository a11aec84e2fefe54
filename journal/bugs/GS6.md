# GS6: a lost cluster's timestamp passed once it had been saved

**Found by** a model acting as a tester, on the fixes of this release.

**How it showed.** After a jump and a restore without its witness, a consumer over gRPC resumed its expired subscription, saved its own old position as the checkpoint, and got a feed from there.

**Cause.** Since [NU3](NU3.md) a checkpoint counts as the cluster's own. Only the Go client's `Subscribe` refused to move an expired one so far.

**Fix.** The replicas refuse that too, unless the save names their cluster.

**What is left.** With `--keep-feeds`, or if it was created again (GA5), the subscription has not expired, and such a save is the same as one of a resolved timestamp. Refusing both would stop every subscriber of v0.8.0 on that cluster.

**Cost.** On such a cluster, a program of v0.8.0 that reads an expired subscription's contents anew must create it again.

**Test.** `TestATimestampThatALostClusterMayHaveGivenNeedsItsCluster`.

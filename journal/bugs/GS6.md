# GS6: a lost cluster's timestamp passed once it had been saved

**Found by** a model acting as a tester, on the fixes of this release.

**How it showed.** After a jump and a restore without its witness, a consumer over gRPC resumed its expired subscription, saved its own old position as the checkpoint, and got a feed from there.

**Cause.** Since [NU3](NU3.md) a checkpoint counts as the cluster's own. Only the Go client's `Subscribe` refused to move an expired one so far.

**Fix.** The replicas refuse that too, unless the save names their cluster.

**What is left.** With `--keep-feeds`, or if it was created again (GA5), the subscription has not expired, and such a save is the same as one of a resolved timestamp. Refusing both would stop every subscriber of v0.8.0 on that cluster.

The Go client can tell, since it knows whether it has a feed under that token. It now refuses a save that raises the checkpoint to a timestamp which it has not returned, unless it has such a feed or is given the ID. Over gRPC, and with v0.8.0's SDK, that is left.

Take two histories on such a cluster. In both, a consumer resumes, saves T with no cluster's ID, and asks for a feed from T. In one it had read up to T in between, from a feed server that has since restarted. In the other T is the lost cluster's.
Every replica and store has seen the same, and the first is what each consumer of v0.8.0 does. To break this, name something that survives and differs.

| Option | Verdict |
|---|---|
| Refuse a first save that is older than its token, for now | A backlog's resolved timestamps are older too. A consumer that saves before it reads on, as a sink of v0.8.0 does, would never pass it |
| Take that save, and leave the checkpoint | Confirmed changes would come again, and a consumer that runs only briefly would never move |
| Have feed servers note in the log that a feed began at a checkpoint | Would narrow it, but not for a consumer that looks first and then saves its own position. Every first save would wait for that write, and be refused behind a server of v0.8.0 |
| Have the Go client refuse every timestamp that is not among the last 256 that it returned | Would stop a consumer that saves some seconds behind its feed |
| Put the cluster into the number | The only cure: see [NU2](NU2.md) |

**Cost.** On such a cluster, a program of v0.8.0 that reads an expired subscription's contents anew must create it again. A Go program that saves from another process than its feed's must give `ClusterID`. Elsewhere, that process makes two more requests, once.

**Test.** `TestATimestampThatALostClusterMayHaveGivenNeedsItsCluster`, and the end of `TestATimestampThatTheRestoredClusterHasJustGivenNeedsNoID`. `go run ./test/known GS6` shows what is left.

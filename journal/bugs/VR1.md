# VR1. A rule of two peers was met by a copy that did not exist

- **Found by** a model acting as tester, with real processes.
- **How it showed.** Over `storenode`, `rule list` called `--peers 2` met, and the second store had no data.
- **Cause.** Such a store names a second peer only for a move. The check of a rule, the judge and the planner took it for a copy.
- **Fix.** A rule of several peers is refused where all stores keep claims. One that is saved all the same, or before the stores came, is unmet for status, `rule list` and the planner, which name the cause.
- **Cost.** None.
- **By hand.** `quarry order add-peer` is refused there too, and names `order move`. Refusing the step in the replicas was rejected: a program may give a move's steps as separate orders, and `storetest` does, to stop a node between two. The API's comment says what the step means there.
- **Tests.** `TestARuleOfSeveralPeersIsRefusedWhereStoresKeepOneCopy`, `TestAPeerIsNotAddedByHandWhereStoresKeepOneCopy`, `TestAPeerThatIsAddedByHandToRaftStoresGetsACopy`.

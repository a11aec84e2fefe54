# VR1. A rule of two peers was met by a copy that did not exist

- **Found by** a model acting as tester, with real processes.
- **How it showed.** Over `storenode`, `rule list` called `--peers 2` met, and the second store had no data.
- **Cause.** Such a store names a second peer only for a move. The check of a rule, the judge and the planner took it for a copy.
- **Fix.** A rule of several peers is refused where all stores keep claims. One that is saved all the same, or before the stores came, is unmet for status, `rule list` and the planner, which name the cause.
- **Cost.** None. **Not covered:** `order add-peer` by hand still names a peer without data, until a planner drops it.
- **Test.** `TestARuleOfSeveralPeersIsRefusedWhereStoresKeepOneCopy`. `go run ./test/known VR1` shows what is not covered.

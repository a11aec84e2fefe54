# PN6: the planner left a region's majority on cordoned stores

**Found by** a model acting as a tester.

**How it showed.** Two of five peers were cordoned, and could be stopped. A rule then lowered the peers to three, and the planner kept those two.

**Cause.** Neither the planner nor the replicas' check of an order knew that a cordoned store may stop at any time.

**Fix.** From version 7 the replicas refuse, or hold, a step that drops an uncordoned healthy peer and leaves no majority of those. That covers orders by hand too. The planner drops cordoned peers first while they would be half or more, and cancels an order that a cordon has made dangerous. A cordon waits for such a step if it has been sent already.

**Cost.** Part of version 7. The other peer of a region of two cannot move while one is cordoned.

**Tests.** `TestNoStepLeavesAMajorityOnCordonedStores`, `TestFewerPeersStillHaveAMajorityOffCordonedStores`, `TestAnOrderThatACordonHasMadeDangerousIsCancelled`, `TestACordonWaitsForADropThatHasBeenSent`.

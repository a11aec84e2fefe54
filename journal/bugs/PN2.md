# PN2: a repair waited for good on a learner that could not catch up

**Found by** a model acting as a tester.

**How it showed.** A spare store reached the replicas, but not the other stores. The order that gave it a copy stayed pending, though another store was free.

**Cause.** The planner timed lagging peers, but no learners, and cancelled an order only for a store that was down.

**Fix.** A running planner cancels an order whose learner has lagged for `--silence`, drops that learner, and prefers the stores that have failed the region least. The time doubles with each, so a copy that is only slow still gets made. With no other store, the same learner goes on. An order that needs a peer which has lagged for that long is cancelled too.

**Cost.** A copy that takes longer than `--silence` is begun again elsewhere. A new planner starts the times afresh.

**Tests.** `TestARepairGoesOnPastLearnersThatNeverCatchUp`, `TestAnOrderThatNeedsAStalledPeerIsCancelled`.

# YC3: an order took a cordon's majority by dropping another cordoned peer

**Found by** a model acting as a tester, in the fix of [PN6](PN6.md).

**How it showed.** Of three peers, store 2 could be stopped. The cordon of store 3 failed and stayed. `order remove-peer` dropped store 3, and stopping store 2 then stopped the region.

**Cause.** The check took every cordoned store for stopped, so dropping one looked free. But a cordoned store may stop or run on, and the replicas do not know which. The planner had a copy of the same check. Neither looked at cordons for a step that only adds a store which is down.

**Fix.** One function, `majority.Endangered`, judges a change for every choice of the cordoned peers that stop: no step may lose a majority that the region would have had. The replicas and the planner both call it.

**Cost.** Part of version 7. A region of two peers, both cordoned, moves only by a swap until one cordon ends.

**Rejected.** Asking for a majority of uncordoned peers after every drop. Then stores that are all cordoned could not be drained, nor a dead peer replaced beside two cordons. Saving which cordons have returned would need a new command, and says nothing of `--no-wait`.

**Not covered.** A peer that is down or lagging counts for nothing, so it can be dropped beside a cordon even if it was about to return.

**Tests.** `TestNoStepTakesAMajorityWhicheverCordonedStoresStop` tries every set of cordoned, stopped and down followers among two to five peers. Also `TestCordonedPeersCanStillBeReplaced` and `TestTheDropOfACordonedPeerThatAnotherCordonNeedsIsCancelled`.

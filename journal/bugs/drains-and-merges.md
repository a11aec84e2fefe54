# A draining store kept leading, and full stores declined merges without end

**Found by** a model that tried faults which users of other systems have reported.

| | How it showed | Cause | Fix | Test |
|---|---|---|---|---|
| Drain | A slow store that was drained still led most of its regions after 10 s | The lead moved in the same order as the copy. So it waited for that store's limit on copies, and the slow store made each copy | The lead first goes to a peer that stays, in an order of its own, which waits for no copy. That peer then sends the region | `TestADrainingStoreGivesUpTheLeadBeforeAnyCopy` |
| Merge | With every store full, merges of empty regions were declined and ordered again | A region of no bytes was taken to need no room, but it has history | A store without room gets no copy for a merge | `TestNoMergeIsPlannedThatAFullStoreWouldDecline` |

**Not taken.** Treating a draining store as cordoned would have put the handover in the copy's place in the plan. One run of `quarry rebalance --apply` would then no longer have emptied it, and the check that a drain can finish would have missed those regions.

**Cost.** One more order for each region that a draining store leads, which counts against the planner's rate. Empty neighbours on different full stores stay apart until there is room.

**Changed tests.** Two counted on a drain's move being one order. In `TestADeclinedOrderIsGivenEverMoreRarely` the draining store now follows, and `TestApplySkipsChangedRegionsAndStopsAtAFailure` leaves out one handover.
The first showed a fault of my first try: a declined handover was ordered again by every plan. It now pauses as any move does.
`TestRebalanceEvensOutAndDrains` showed another: the simulator's stores raise the epoch with a new leader, so the copy was skipped as out of date. After a handover, the same keys and peers now suffice.

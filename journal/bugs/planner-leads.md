# Leads on the planner

Models that acted as testers or read the code suspected these. None had been shown on real processes.

| Lead | Result | Test |
|---|---|---|
| Orders whose leader is down are not cancelled, and use up the limits | Fixed with [PR3](PR3-PR4.md) | There |
| Data that travels with the leadership escapes `--store-limit` | Fixed: a copy counts until its store leads | `TestTheLimitOnAStoreCountsTheCopiesThatAreBeingMade` |
| A merge is ordered though the neighbour has changed | Fixed: its epoch and both sizes are compared | `TestAMergeIsDroppedIfTheNeighbourHasChanged` |
| A planner for some keys cancels the orders of all | Fixed | `TestOrdersThatNeedADownStoreAreCancelledAndListed` |
| A live draining peer is dropped before one that is down | Fixed with [PR2](PR2.md) | There |
| A merge whose leader is dead reserves a healthy neighbour | Fixed: it is cancelled, which from version 5 frees the neighbour unless the merge itself has been sent | `TestACancelledMoveBeforeAMergeFreesTheNeighbour` |
| A region with no taker, or more peers than most, is never split | Fixed | `TestARegionThatCannotMoveIsStillSplit` |
| `rebalance --apply` exits with 0 while a drain is held up | Fixed with [PR5](PR5.md) | There |
| The end of a plan's life is logged as an outage | Fixed: it is a cancellation, not a deadline that a call can meet first | `TestAPlanHasOneRoundHoweverLongThatTakes` |
| A drain or removal waits for another's check past its deadline | Fixed | `TestADrainOrRemovalWaitsForAnotherCheckOnlyUntilItsDeadline` |
| Removed stores lengthen the period of reports | Fixed: only the others count | `TestRemovedStoresDoNotLengthenThePeriodOfReports` |
| Removed stores count towards the limit of 65,536 | So they must, since their IDs stay refused. It is a stated limit | |
| A surplus peer is dropped, and the next plan adds it back | Fixed with [PL18](PL18.md) | There |
| Orders wait for good for a node that restarted with an empty folder | Fixed: it declines them | `TestAStorenodeThatHasLostARegionDeclinesItsOrders` |
| Two stores make one region anew, if the first dies and its order is cancelled | It needs KB9, which is fixed. The order stays pending, and so keeps a second away, until the region is reported | `TestAStepThatMayHaveHappenedIsNotDeclinedThoughItIsCancelled`, `TestOnlyReportsSettleAnOrderThatWasDelivered` |
| After a restore, a peer that is newer than the backup can be neither removed nor dropped | Fixed: it can be given up | `TestAStoreThatARestoreHasLostCanBeGivenUp` |
| 256 orders that cannot end hide all later ones | Fixed with [PL10](PL10-RE1.md) | There |
| A node that restarts in mid-split reports the pieces one by one | Fixed with [LE19](LE19.md) | There |

`TestEveryStepKeepsTheRulesWhileStoresDieStallAndReportLate` checks the copies, the majority and the room after each step. For those to hold when a store dies after
the plan was made, a queued move waits for a store that has fallen silent, and a pending order that would now do harm is cancelled. That can leave a peer too many.
A first version summed a whole order's gains and losses, and the test found one that was a copy short in the middle. It also found that a peer which had only missed
a report could be dropped before one that was down. A step that a store has begun cannot be stopped.

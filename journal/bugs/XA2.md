# XA2: a drain that stores declined was retried for ever beside "Healthy."

**Found by** a model acting as a tester, in the fixes of [CM10](CM10.md) and [PN1](PN1.md).

**How it showed.** A region's history did not fit the only other store. Its move was ordered and declined every 2 s, and neither status nor `quarry planner` named a problem.

**Cause.** A store that was refused a copy is still the planner's last resort, so the region always had a move and never counted as held up.

**Fix.** Once a draining region's move has been declined in three plans in a row, the planner's summary says that it holds up the drain, and status reports that with the command that gives the cause. The move is still tried, since only the stores can tell when it fits.

**Cost.** Status is also unhealthy for a moment if the first three stores are refused and a later one takes the region.

**Not covered.** The drain is still accepted: the map does not have the size of a history.

## A decline that came after its plan

A plan lasts 2 s, and a store reads the whole history before it declines. So in just the case that matters, no plan saw the decline: the move was given again at once, to the same store, and status said nothing.
A planner now keeps the orders that outlast their plan, and notes their ends before the next. That costs one more call for each plan that has such orders. `TestADeclineCountsThoughItsOrderOutlastsThePlan` shows it.

**Test.** `TestTheSummaryNamesADrainThatStoresKeepDeclining`. The drain that is still accepted has a case in test/known/placement.

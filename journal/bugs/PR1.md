# The planner split and merged unmeasured regions for ever

## Found by

A model acting as a tester.

## How it showed

Three regions of 1,100 MiB took about 150 splits and as many merges in 35 s.

## Cause

An unmeasured piece keeps the size of its ID, so one half has it all and the other has 0. The planner took both for true.

## Fix and cost

From version 5 the map marks a region until a report at its version has a size, and a scan returns the mark if asked. The planner does not split, merge or even out such a region.
So regions that really are empty merge by one level for each heartbeat, and those of a store that never measures are never merged.

The mark is a spare bit beside the time of the last report, which a heartbeat overwrites anyway, so a record is no larger. Clients of v0.4.0 could not decode it, which is why a scan must ask and lookups lack it.

Repairs, drains and spreading cannot wait for a store that may never measure. They take a piece to need the room of the largest region among its unmeasured neighbours and the two beside those.

## Test

`TestARegionIsUnmeasuredUntilAReportAtItsVersionHasASize`, `TestAFirstPlanActsOnlyOnSizesThatHaveBeenMeasured`, `TestAnUnmeasuredPieceIsDrainedToAStoreWithRoomForTheWhole`. The map's model has the mark too.

## What was rejected, and what is left

The first fix compared each layout with the last, and guessed. It missed a first plan, an unmeasured heartbeat, and a size that changed just before a split ([TG5](TG5.md)) or merge. It is gone, so
nothing is marked while the cluster version is 4.

That estimate is too little for the result of a merge, which keeps the size of one part. So a drain or spread also needs room for all that the leader has in use beyond the measured regions which it leads,
and otherwise waits for a size (`TestAnUnmeasuredRegionGoesWhereAllThatItsStoreMayHoldOfItFits`). On a store with many followers or a shared disk that is far too much, which costs a wait of one heartbeat.

A repair prefers such a store, but then falls back on the estimate: a store need never measure, and a copy that is missing for good is worse than a full disk. A leader that has given no size at all is exempt for the same reason.
Keeping the sum of the replaced sizes in the map was rejected on paper: a report over many regions does not visit them, and neither a record nor a scan has room for a second size.
Once an order has ended the replicas deduct only the size in the map, until the store has reported.

**Also left (TV5).** A store counts as giving no sizes if all that it leads in the planned range show 0, as after an unmeasured merge into an empty region's ID. A model acting as a tester then had a drain order 1,200 MiB to a store with 1,000 left.

A store that calls `CheckRoom` now [declines such an order](../placement/unattended-planner.md#room-for-a-copy). One that does not can still be overfilled, since only the giver knows what it will send: `go run ./test/known PR1`.

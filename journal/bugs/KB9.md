# A step that happened was reported as cancelled

## Found by

A model acting as a tester.

## How it showed

A transfer was cancelled while its data was on the way, and the giver restarted. The order ended as cancelled, and the transfer happened afterwards.

## Cause

`RunStore` declined a cancelled step on `ErrOutdated`, which a store also returns for a step that is under way.

## Fix and cost

`ErrOutdated` never declines. The region's next report ends the order, so a store that will never report the region has to return another error.

## Test

`TestAStepThatMayHaveHappenedIsNotDeclinedThoughItIsCancelled`.

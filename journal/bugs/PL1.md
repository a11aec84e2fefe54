# A removal destroyed the only copy of a moving region

## Found by

A model acting as a tester.

## How it showed

An example node died after it had begun to lead a region, and before the old peer was dropped. `quarry store remove` took it without `--give-up-keys`.

## Cause

The check counted every peer as a copy. The old peer had deleted its data.

## Fix and cost

Only a leader counts. A removal is refused while the store leads a region, or is a peer of one whose leader has been removed. A replicated store's dead leader can be removed once another
peer has taken over. The removal is also refused if a store that was down when it was checked has come back since.

## Test

`TestADownStoreIsRemovedOnlyIfTheMapShowsItsKeysElsewhere`, `TestARemovalThatRestedOnSilenceIsRefusedOnceTheStoreIsBack`.

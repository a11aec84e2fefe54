# A region that was given up in mid-move was never made anew

## Found by

A model acting as a tester.

## How it showed

After `--give-up-keys` for a taker that had died during a move, the planner held the region up for good, and its feeds stood still.

## Cause

A recreation needed every peer removed, and the other peer had no data to take over with. Nothing recorded the give-up.

## Fix and cost

The give-up is recorded. A region whose leader was given up is made anew once its other peers have answered a roll call without naming it. A peer that answers no roll calls still has to be removed.

## Test

`TestARegionIsLostWithItsLeaderIfNoOtherPeerHasACopy`, `TestOnlyAConfirmedGiveUpMakesKeysAnew`.

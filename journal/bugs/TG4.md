# A plan went on filling a store that had reported no room

## Found by

A model acting as a tester.

## How it showed

During one `rebalance --apply`, writes took most of a store. It was filled to 2,200 of 2,000 MiB, and the command exited with 0.

## Cause

Room was checked only when the plan was made.

## Fix and cost

Each round checks a move against its stores' present room, less what pending orders bring. A copy can be counted twice until its store has reported, so a move
without room waits for the time of two reports after the last copy. Then it is refused, and `--apply` exits with 1. A round reads the orders before the stores, so that no copy is missed in both.

## Test

`TestAMoveNeedsTheRoomThatItsStoreHasNow`.

## What was rejected, and what is left

The move is not sent to another store: that takes a new plan.

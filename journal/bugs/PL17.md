# A drain was accepted without room for those under way

## Found by

A model acting as a tester.

## How it showed

Two stores were drained into a third that had room for one. Neither could finish.

## Cause

The check counted only the new store's bytes, and skipped an empty store even if it was another drain's only taker.

## Fix and cost

It counts every draining store.

## Test

`TestADrainLeavesRoomForThoseUnderWay`.

# A drain was accepted on room that it could not use

## Found by

A model acting as a tester.

## How it showed

A drain of 3,000 MiB was accepted though its only taker had 1,000, and `rebalance --apply` exited with 0.

## Cause

The check summed the room of all other stores, with those that held the regions already.

## Fix and cost

It counts a store's room only for regions that the store lacks, for all regions together and for each set of peers that stay. A drain now always scans the map. `rebalance --apply` fails if a drain is held up.

## Test

`TestADrainCountsOnlyRoomThatItsRegionsCanUse`, and the tests of the command against simulated stores.

## What was rejected, and what is left

The check does not pack regions into stores, so one that only just passes can still be held up. The planner then says so.

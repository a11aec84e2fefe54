# A drain was accepted on room that it could not use

## Found by

A model acting as a tester.

## How it showed

A drain of 3,000 MiB was accepted though its only taker had 1,000, and `rebalance --apply` exited with 0.

## Cause

The check summed the room of all other stores, with those that held the regions already.

## Fix and cost

It counts a store's room only for regions that the store lacks, for all regions together and for each set of peers that stay. A drain now always scans the map. `rebalance --apply` fails if a drain is held up.

Room counts only as far as whole regions can fill it, and each region must fit enough stores by itself. The planner places a drain's largest regions first.

## Test

`TestADrainCountsOnlyRoomThatItsRegionsCanUse`, `TestADrainCountsOnlyRoomThatWholeRegionsFitInto`, `TestADrainPlacesItsLargestRegionsFirst`, and the tests of the command against simulated stores.

## What was rejected, and what is left

An exact check is bin packing, and sizes change during the drain. So one of mixed sizes that only just passes can still be held up. The planner then says so.

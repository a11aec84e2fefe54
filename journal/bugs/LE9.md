# A region was made anew twice

## Found by

A model acting as a tester.

## How it showed

A backup from between a give-up and the recreation was restored, and the planner ran before the region's new store was back. Confirmed writes were gone.

## Cause

The restore dropped the order, but the planner made it again from the same old map.

## Fix and cost

After a restore or forced recovery, regions are unconfirmed until they are reported, and give-ups until they are repeated. An operator has to repeat a give-up whose keys are still missing.

## Test

`TestARestoreLeavesRegionsAndGiveUpsUnconfirmed`, `TestOnlyAConfirmedGiveUpMakesKeysAnew`.

# A region could never report after a restore

## Found by

A model acting as a tester.

## How it showed

One of its peers had joined after the backup, and was gone. Each report was invalid, and `quarry store remove` did not know the store.

## Cause

A report may name only stores that are on record, and only a store's own process could put it there.

## Fix and cost

From 30 s after a restore or forced recovery, `--give-up-keys` takes an unknown ID and records it as removed. A mistyped ID is then used up.

## Test

`TestAStoreThatARestoreHasLostCanBeGivenUp`.

# A valid call of AddOrders was refused whole

## Found by

A model acting as a tester.

## How it showed

1,024 splits, each at a key of 1 KiB, were invalid as too long.

## Cause

A command is at most 1 MiB, which no page said and the client did not allow for.

## Fix and cost

The Go client divides the call, and the protocol states the limit. A divided call can fail part of the way, and then returns the answers so far.

## Test

`TestOrdersWithLongKeysAreEachAnswered`.

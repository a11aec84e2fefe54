# Orders that waited for a dead store stopped other work

## Found by

A model acting as a tester.

## How it showed

Merges that waited for a dead peer kept 40 regions from being repaired. A dead store's move kept a healthy store from being drained. Neither was listed as a holdup.

## Cause

An order was stuck only if one of its steps named a store that was down. Every pending copy counted against `--store-limit`, even if nobody was making it.

## Fix and cost

One file, `stuck.go`, judges an order by every store that it needs: its leader, those that its steps name, and for a split or merge every peer. Such orders are cancelled and listed
with their own cause. Those of a leader that is down count against no limit. If it comes back, its takers can be over their limit until those orders end.

## Test

`TestOrdersThatNeedADownStoreAreCancelledAndListed`, `TestTheLimitOnAStoreCountsTheCopiesThatAreBeingMade`.

## What was rejected, and what is left

A move that is half done is not cancelled for its leader's sake. That would free nothing once it has been delivered, and would leave a peer too many.

The first way of freeing a cancelled merge's neighbour took it out of the order. `TestOrders` in `test/independent` then saw one serial stand for two guards. The order now keeps it, and only stops reserving it.

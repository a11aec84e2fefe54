# A peer on a store that takes no orders stopped the spreading

## Found by

A model acting as a tester.

## How it showed

Regions kept two of three peers in one zone, while another zone had none.

## Cause

The zones of a region's peers were counted against those that have working stores, though a peer need not be on such a store.

## Fix and cost

Each zone with working stores is asked whether it has one to spare. That is a pass over the zones for each region with two peers in one.

## Test

`TestPeersAreSpreadBesideAStoreThatTakesNoOrders`.

# Three of five peers stayed in one of three zones

## Found by

A model acting as a tester.

## How it showed

Regions that lay 3, 1 and 1 were left so, and one zone had their majority.

## Cause

The planner counted only how many zones were used.

## Fix and cost

A peer moves while a zone with a store to spare has two fewer than another. Such layouts are moved once after an upgrade.

## Test

`TestNoZoneKeepsTwoPeersMoreThanAnother`.

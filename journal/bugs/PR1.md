# The planner split and merged unmeasured regions for ever

## Found by

A model acting as a tester.

## How it showed

Three regions of 1,100 MiB took about 150 splits and as many merges in 35 s.

## Cause

An unmeasured piece keeps the size of its ID, so one half has it all and the other has 0. The planner took both for true.

## Fix and cost

A running planner compares each layout with the last. A region with a new version and its old size, or a new one that is empty, is only repaired until its size changes or it has a
heartbeat. So regions that really are empty merge by one level for each heartbeat. The comparison costs a table of the IDs for each plan, and keeps the last layout in memory.

## Test

`TestASizeThatMayBeUnmeasuredIsNotActedOn`.

## What was rejected, and what is left

A mark in the map would be exact, but changes the snapshot and every encoding of a span. Without it, a planner's first plan takes sizes as they are, and a heartbeat that is
itself unmeasured ends the doubt. Either can cost a needless split or too large a merge.

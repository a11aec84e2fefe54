# The planner moved a region back

## Found by

A model acting as a tester.

## How it showed

Over a few plans, with no writes, a region went from store 1 to 3 to 1.

## Cause

A later move of the same plan could make an earlier move's taker the heavier store, which only the next plan saw.

## Fix and cost

Evening out repeats within the plan until nothing moves, and only the sum of a region's moves is ordered. A plan that moves anything takes at least one more pass.

## Test

`TestOnePlanEvensOutAllThatPlansCan`.

## What was rejected, and what is left

A plan that is cut short is made again from where it stopped, and may then choose otherwise.

# The planner moved a region back

## Found by

A model acting as a tester.

## How it showed

Over a few plans, with no writes, a region went from store 1 to 3 to 1.

## Cause

A later move of the same plan could make an earlier move's taker the heavier store, which only the next plan saw.

## Fix and cost

Evening out repeats within the plan until nothing moves, and only the sum of a region's moves is ordered. A plan that moves anything takes at least one more pass.

Two more causes were found later.

- A running planner's plan ends after 2 s, and the next evened out anew from half way. In a model that made one move of each plan, that never ended. A plan now takes up the moves that the last
  had yet to order, if the stores are the same and each move still fits.
- A region with a surplus peer was left out of evening, so the next plan could add the dropped peer back. It now takes part, and its order drops the surplus first. The seeded test of faults then found two
  orders that were a live copy short half way: peers now go in the order of their stores' state when the order is made, and the check of pending orders counts at every step.

## Test

`TestOnePlanEvensOutAllThatPlansCan`, `TestNothingMovesBackThoughEachPlanEndsAfterOneMove`, `TestAMoveIsNotResumedOnceItWouldDoHarm`, `TestASurplusPeerIsDroppedWhereNoLaterPlanAddsItBack`.

## What was rejected, and what is left

A plan that is cut at `--max-moves`, or whose planner is restarted, leaves nothing to resume. With cuts at 1, 3 and 20 moves, up to 4% of the moves went back among 8 regions, up to 1.3% among 30, and none of 168,000
among 300. Those runs all came to an end. Moves that never take a store past the mean could not go back, but would leave stores with a few large regions uneven. The record of ended orders
cannot tell a needless return from one that a cancelled drain calls for.

Taking the largest region first was built too, since on identical machines that moves each job at most once. In 1,000 layouts for each size, with cuts at one move, it did end returns among regions of one peer,
but left the lightest store 11% below the heaviest among 30 regions, against 7%. With two or three peers up to 2% of the moves still went back, against 8%, and with cuts at three up to 3%. One pass that takes any improving move, largest first, was no better, and
copied more than `TestPlans` allows. Both were dropped. [Orders now have a purpose](../placement/placement-rules.md#left-as-they-were), which does not cure it either.

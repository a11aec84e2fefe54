# An order brought a region to a draining store

## Found by

A model acting as a tester.

## How it showed

A move was ordered, and its taker was drained before any store had been told. The region moved there.

## Cause

A step was checked only when it became the present one.

## Fix and cost

A drain ends the orders whose present step would bring the store a region and has not been sent. One that has been sent cannot be called back, and the planner then moves that region on.

## Test

`TestADrainEndsTheOrdersThatWouldBringARegion`.

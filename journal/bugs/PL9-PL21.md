# A running planner passed its rate, and slept after an outage

## Found by

A model acting as a tester.

## How it showed

At `--rate 0.1` it gave 8 orders in 20 s. After an outage of 6 s it did nothing for minutes.

## Cause

Each plan had a new, full limiter. A plan lived 30 times as long as it had taken to make, which included the wait for the cluster.

## Fix and cost

All plans share one limiter. A plan's life follows from its number of regions, so a slow cluster is scanned as often as a fast one.

## Test

`TestTheRateHoldsAcrossPlans`, `TestAnOutageDoesNotLengthenThePlanThatWaitedForIt`.

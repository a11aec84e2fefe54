# A running planner with slow calls gave no orders

## Found by

A model acting as a tester.

## How it showed

With 600 ms to the cluster and back, a drain never began, and nothing was logged.

## Cause

The fix in [PL9-PL21](PL9-PL21.md) gave a small plan 2 s of life, whose end cancelled the call under way. A round makes five calls in a row.

## Fix and cost

A plan ends only between rounds, so each has at least one. It can outlive its time by a round.

## Test

`TestAPlanHasOneRoundHoweverLongThatTakes`.

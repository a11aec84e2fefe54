# A growing region was split twice

## Found by

A model acting as a tester.

## How it showed

Three regions of 1,100 MiB, each with a heartbeat of 1 MiB more between the plan and the split, took more than three splits.

## Cause

The fix in [PR1](PR1.md) doubted a piece only if it had exactly the size that the last plan saw.

## Fix and cost

The map now says which sizes are unmeasured: see [PR1](PR1.md), which has the tests.

## What was rejected, and what is left

At first a region was also doubted if it had a new neighbour, and either that was empty or it had grown itself. That missed merges, and a piece that had shrunk.

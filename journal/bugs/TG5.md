# A growing region was split twice

## Found by

A model acting as a tester.

## How it showed

Three regions of 1,100 MiB, each with a heartbeat of 1 MiB more between the plan and the split, took more than three splits.

## Cause

The fix in [PR1](PR1.md) doubted a piece only if it had exactly the size that the last plan saw.

## Fix and cost

A region with a new version is also in doubt if it has a new neighbour, and either that is empty or it has grown itself. A measured piece of which that is true waits for its next heartbeat.

## Test

`TestAPieceIsInDoubtThoughItsSizeChangedBeforeTheSplit`.

## What was rejected, and what is left

The result of a merge whose size changed just before is still taken as measured. So is a piece that shrank just before its split, once its neighbour has a size. Only a mark in the map would be exact.

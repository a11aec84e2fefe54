# Two commands undid each other's labels

## Found by

A model acting as a tester.

## How it showed

`quarry store label 1 zone=x` ran beside `quarry store label 1 rack=y`. Both succeeded, and one label was missing.

## Cause

Each read all the labels and wrote them back.

## Fix and cost

The write names the labels that it read, and the client starts again if they differ. A request with only the changes would have been taken by an older replica for all the labels.

## Test

`TestChangesOfDifferentLabelsKeepEachOther`.

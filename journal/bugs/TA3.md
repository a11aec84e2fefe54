# Orders' IDs were given out again after a forced recovery

## Found by

A model acting as a tester.

## How it showed

`quarry order cancel` with the ID of a lost order cancelled another region's.

## Cause

IDs came from log positions, which a forced recovery uses again. End numbers fell back likewise.

## Fix and cost

A restore or forced recovery raises both to the timestamps' floor, in microseconds since 2020. So end numbers now rise with gaps.

## Test

`TestOrdersOfALostLifeKeepTheirNumbersToThemselves`.

# The planner filled a store to several times its room

## Found by

A model acting as a tester.

## How it showed

A store of 20 MiB that reported every 8 s was given 72 MiB.

## Cause

Each plan granted the room of the store's last report again, whatever had arrived since.

## Fix and cost

The planner counts the copies of pending orders against a store's room, and from version 5 the replicas deduct those of ended orders until its next report ([TG7](TG7.md) made that the second). What leaves a store makes no room until
it has reported that. A copy can be counted twice for one period, which only delays moves to a store that is nearly full.

At first only an order that the map ended was deducted. One that was declined or cancelled after a copy, or whose store was removed, gave the room back. See [TM6](TM6.md).

## Test

`TestACopyTakesRoomForTwoReportsWhateverEndsItsOrder`, `TestEveryStepKeepsTheRulesWhileStoresDieStallAndReportLate`.

## What was rejected, and what is left

Capacity less the bytes in the map is wrong for a store that compresses, or shares its disk.

# A report that was measured before a copy gave its room back

## Found by

A model acting as a tester.

## How it showed

A store that took 1.8 s to measure its disk was filled to 1,800 of 1,000 MiB by a running planner.

## Cause

The fix in [PL13](PL13.md) took a store's next report to include every copy that had ended. It may have been measured earlier.

## Fix and cost

Lists deduct those copies until the second report, which is measured after the first was answered. A copy can be counted twice for one period more.

## Test

`TestAReportThatMayPrecedeACopyGivesNoRoomBack`.

## What was rejected, and what is left

At first the two counts were in memory only, so a replica that loaded a snapshot gave the room back a report early. [TM6](TM6.md) saves them.

# Readers of a store that hung stopped readers of healthy ones

## Who found it

A model acting as a tester of capture.

## How it showed

24 subscribers read the contents of a store whose disk hung part of the way. Another then never got a value of 1 MiB from a healthy store.

## Cause

A scan set aside up to 8 MiB of the 64 that all reads share, and kept them for as long as its store worked. A read with a change of over 8 KiB waited for that memory.

## The fix, and its cost

Answers that have yet to come may have 48 MiB, and one store's 32. A scan that does not fit asks for half as much, and so on. So however many stores hang,
there is room for the longest change, and one alone leaves the others two scans of the largest size. Two or more can slow the others to 4 KiB a round trip.
While any read is stopped for memory, a fetch that has waited 200 ms for its store also gives up what its list of regions is charged.

One store has four scans of the largest size at once, where it had eight.

## Tests

`TestStoresThatHangInMidReadLeaveMemoryForOthers`.

## What failed

Two ways were dropped on paper. Taking the reservation back from an overdue scan leaves its answer uncharged, so slow stores would take a server past its limit.
Cancelling every such scan wastes the work of a store that is only slow.

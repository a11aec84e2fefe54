# A hold with timestamp 0 let retention pass an open write

## Who found it

A model acting as a tester, with a store written from the protocol's page alone.

## How it showed

A write stayed open for longer than the window, and its Hold had timestamp 0. After a feed server's restart, a subscriber that had everything got `ErrExpired`.

## Cause

A live Hold was taken as it came, so its key fell back from the last tick to 0. Progress took that for a key that had been waited for in vain.

## The fix, and its cost

A live Hold is raised to where its key stands, which the store has promised already. One that is older than the last tick costs a search of the zone's holds.
Raising it to the tick would be wrong, since it may replace a hold that the tick has passed.

## Test

`TestAHoldThatSaysNothingKeepsItsKeyAtTheLastTick`.

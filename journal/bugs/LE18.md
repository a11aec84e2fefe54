# One slow read of history, beside a long transaction, stopped a subscriber until it expired

## Who found it

A model acting as a tester, from another's lead.

## How it showed

A subscriber started 7 s before an open write, and its first read of history took 5 s. It never got past its start, and then got `ErrExpired`.

## Cause

After 4 s a session whose range is held took the store for down, and cancelled the read so as to pass on the other keys' changes.
It asked again only once the range's resolved timestamp rose, which the open write prevented.

## The fix, and its cost

The read stays open while the session reads ahead, and the session goes back to it when its page comes. So such a subscriber
can have two reads under way.

## Test

`TestSlowHistoryOfAHeldRangeIsStillRead`.

## Dropped on paper

Asking again now and then would never finish a read that always takes over 4 s.

# Retention passed subscribers that had everything, far within the cap

## Who found it

Models acting as testers, one of subscribers and one of leads.

## How it showed

A caught-up subscriber got `ErrExpired` after two overlapping outages of stores with a feed server's restart in the first (SU8),
or after a feed server came up for 5 s in the middle of a long outage (LE17).

## Cause

A server starts healthy keys from about now, and leaves what is older to the stores' history. It saved them as captured all the same.
So the window began to run for a stretch that subscribers could not read yet.

## The fix, and its cost

A server saves no progress past a subscriber that is waiting for the stores' history, or was within 8 s (`server/awaited.go`). A start that skips
anything counts as such a subscriber, so that those who were waiting have time to come back. The replicas are unchanged, and keep the last progress if the server dies.

Stores keep more history while someone waits for it, never more than the cap and the window. A subscriber that stops reading holds nothing.

## Tests

`TestProgressStaysWhereASubscriberWaitsForHistory` and `TestWhatAServerSkipsAtItsStartIsNotSavedAsCapturedAtOnce`.

## Dropped on paper

- Replaying from the oldest point delays every live subscriber behind the backlog.
- Stopping the window's clock during any outage needs no subscriber's word. But the replicas cannot tell an outage from an open transaction,
  and overlapping transactions would keep an hour of history for good.

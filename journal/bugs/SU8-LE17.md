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

A server saves no progress past a subscriber that the stores hold up: one that has waited 2 s for a page of history, or for a hold before the log begins.
From cluster version 5 the window starts again whenever progress falls back like that, and the point stands still while no feed server has a lease.

Stores keep more history meanwhile, never more than the cap and the window. After an outage of all feed servers that is a window more than before.
A subscriber that reads slowly holds nothing.

## Tests

`TestProgressStaysWhereASubscriberWaitsForHistory`, `TestASubscriberThatReadsHistorySlowlyHoldsNoProgress` and `TestTheWindowStartsAgainIfSubscribersMustWaitOnceMore`.

## What failed

The first fix left the replicas alone. There one report that is too high lets the point go a window later, so a server had to count every
reader of history, and remember it for 8 s. A run under faults then showed slow readers holding progress 30 s back. Another showed that of a
version which counted a held subscriber at once: every newcomer is held for a moment.

Two were dropped on paper. Replaying from the oldest point delays every live subscriber behind the backlog. Stopping the window's clock
while any range lags would let overlapping transactions keep an hour of history for good.

# OT1, in feeds: a start from the time of day skipped writes

**Found by** a model acting as a tester, with real processes. [OT1](OT1.md) has how timestamps fell behind the clock.

**Cause.** A feed server accepted any start up to 2 s ahead of its own clock. Writes that began afterwards could still get earlier timestamps, and were left out with no error.

**Fix.** Only the cluster's timestamps show that a start has been reached. One that is up to 2 s ahead of them is accepted once they reach it, and a later one is refused. So every write that begins after a feed is accepted is in it.

**Left.** A time of day in the past names other writes than were made since then, if timestamps were behind at that time. Nothing records that they were.

**Cost.** A start from a fast clock waits for up to 2 s. A server that has heard no tick as late as the start asks the replicas, and cannot accept the feed without them.

**Tests.** `TestAStartThatOnlyTheClockHasReachedIsRefused` and `TestAStartFromAFastClockIsAcceptedOnceItIsReached`.

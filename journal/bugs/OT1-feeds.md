# OT1, in feeds: a start from the time of day skipped writes

**Found by** a model acting as a tester, with real processes. [OT1](OT1.md) has how timestamps fell behind the clock.

**Cause.** A feed server accepted any start up to 2 s ahead of its own clock. Writes that began afterwards could still get earlier timestamps, and were left out with no error.

**Fix.** Only the cluster's timestamps show that a start has been reached. One that is up to 2 s ahead of them is accepted once they reach it, and a later one is refused. So every write that begins after a feed is accepted is in it.

**Later.** A time of day in the past still named other writes than were made since then, if timestamps had been behind at that time. The lag [cannot be avoided](OT1.md#what-no-rule-can-tell-apart), but the leader knows when it may exist: no majority of clocks has agreed since it started, and one is ahead of its time.
Its ticks now say so, and the replicas keep from when until when. `--after` and `--until` refuse a time in between, and name a timestamp from before. `RetentionLimits` has both ends, for programs.
Counting back by uptime needs no such record, but uptime is slower than the date, so every start would have been too early. A leader that doubts for under a second and is then replaced records nothing.
The cost is that a fast clock causes the refusal too, and that a start from a time needs the replicas. The test is `TestNoFeedStartsFromATimeAtWhichTimestampsWereBehind`.

**Cost.** A start from a fast clock waits for up to 2 s. A server that has heard no tick as late as the start asks the replicas, and cannot accept the feed without them.

**Tests.** `TestAStartThatOnlyTheClockHasReachedIsRefused` and `TestAStartFromAFastClockIsAcceptedOnceItIsReached`.

# YA2. After a reset, an owner with no counter stayed out

- **Found by** a model acting as tester, with real processes.
- **How it showed.** An old report arrived twice after `reset-range`. The owner was then outdated for good, and lookups were stale. Another tester listed it as YC6.
- **Cause.** At counter 0, its heartbeats equal the report that the reset [revoked](../ownership/after-a-reset.md).
- **Fix.** Such a report is refused once, and gets in when it is sent again after that answer. The first fix waited until the regions that it would replace had been silent for 30 s, and brought [ZC2](ZC2.md). Taking a changed size for a higher counter was rejected: an idle owner would still stay out.
- **Cost.** The owner waits for one more heartbeat. A sender with neither a counter nor a position cannot show when it sent anything, so it still waits for those 30 s of silence ([WR3](WR3.md)).
- **Test.** `TestAnOwnerWithNoCounterReturnsThoughTheOldCopyGoesOn`.

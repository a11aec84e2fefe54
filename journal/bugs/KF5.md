# KF5: a subscriber left a healthy stream, and expired

**Found by** runs on a full link ([ingest](../capture/ingest.md)). Earlier changes made it rare. The way that remained was found by reading.

**Cause.** A subscriber that is behind the retention point can go on from its server's log, but cannot start anywhere. A race asked the rival only about a later timestamp than the one that it would resume from.

**Fix.** The rival is asked about that one too, and cannot win if it has expired.

The point could still pass between that answer and the move. So the stream that is left now stays open, unread, until the new one has advanced. If that is refused as expired, the feed goes back.
It cannot once its resolved timestamp has risen, since the old stream would repeat what that covers.

During its contents it can go back too, until the new stream has given any (`TestAFeedGoesBackDuringItsContentsToo`).

**Inside a long value** it could not go back, since the first half was dropped at the move. Keeping a copy would cost a gathering server a whole value for each subscriber, and not moving would leave the subscriber on a server that has stalled.
Now the half is simply not dropped until the new server has answered. If that is an expiry, the old stream finishes the value (`TestAFeedThatMovedInALongValueGoesBackToFinishItIfItHasExpired`). The feed's other keys wait for that one round trip.

**Limit.** A subscriber that is behind the retention point still expires if it loses its server, as the manual says. So does one that moves inside a long value in the second before its new server hears of the point.

**Cost.** One more probe in such a race, and two streams for a moment after each.

**Tests.** `TestAFeedWithABacklogMovesOnlyIfThatGains` and `TestAFeedThatIsRefusedAsExpiredGoesBackToTheStreamThatItLeft`. The runs on a full link were not repeated.

# KF5: a subscriber left a healthy stream, and expired

**Found by** runs on a full link ([ingest](../ingest.md)). Earlier changes made it rare. The way that remained was found by reading.

**Cause.** A subscriber that is behind the retention point can go on from its server's log, but cannot start anywhere. A race asked the rival only about a later timestamp than the one that it would resume from.

**Fix.** The rival is asked about that one too, and cannot win if it has expired.

**Left.** The point can pass between that answer and the move. And such a subscriber still expires if it loses its server, as the manual says.
Both need a subscriber that is a whole window behind what has been captured, or a stall past retention's longest wait, and both end with the error that is promised for that.
A rival's answer is the same whether or not the point is about to pass. Keeping the old stream until the new one has advanced would close the first way, and was not tried.

**Cost.** One more probe in such a race.

**Test.** `TestAFeedWithABacklogMovesOnlyIfThatGains`. The runs on a full link were not repeated.

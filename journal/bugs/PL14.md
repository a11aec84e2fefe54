# PL14: a dead taker expired the feeds of a region that it never got

**Found by** a model acting as a tester. It held in v0.5.0, came back with surveys, and was then [mended](../returning-claims.md) only for a taker that held nothing.

**How it showed.** A store with other regions died for good before a byte of a new one reached it. The giver had every write, but the survey made the keys anew, and their feeds expired.

**Cause.** Nothing on the replicas said whether the taker had served the region.

**Fix.** After it saves a region and before it serves that, a taker tells the replicas when its newest claim was released. They keep one timestamp for each store. A claim that was released later than that of every store given up since the last plan was never taken, and returns to its giver.
For a store that does not tell, the time of its last new mark stands in. That alone would pass the case, but not with a taker that is being written to.

The number goes by gRPC, since gateways and replicas of v0.6.0 refuse a longer frame. The model has the rule, and loses a write if a taker may give a receipt before it has told.

**Left.** The feeds still expire if a lost store had taken any region that was released later. Say regions are released to it at 5 and 6, and it tells of 6.
Either the first never arrived, and its giver has every write, or it arrived, took writes, and its receipt was lost. The replicas and the giver hold the same in both, and in the second the feeds must expire.
Telling those apart needs a record of each move on the replicas, which was not tried.

**Cost.** One more write for each move and each start. Two sections of the snapshot, from version 7.

**Test.** `TestALostTakerExpiresOnlyTheFeedsOfARegionThatReachedIt`.

# PL14: a dead taker expired the feeds of a region that it never got

**Found by** a model acting as a tester. It held in v0.5.0, came back with surveys, and was then [mended](../ownership/returning-claims.md) only for a taker that held nothing.

**How it showed.** A store with other regions died for good before a byte of a new one reached it. The giver had every write, but the survey made the keys anew, and their feeds expired.

**Cause.** Nothing on the replicas said whether the taker had served the region.

**Fix.** After it saves a region and before it serves that, a taker tells the replicas when its newest claim was released. They keep one timestamp for each store. A claim that was released later than that of every store given up since the last plan was never taken, and returns to its giver.
For a store that does not tell, the time of its last new mark stands in. That alone would pass the case, but not with a taker that is being written to.

The number goes by gRPC, since gateways and replicas of v0.6.0 refuse a longer frame. The model has the rule, and loses a write if a taker may give a receipt before it has told.

**Regions that overtake.** With one timestamp, a region released at 5 expired if any lost store had taken one released at 6. A taker now tells of each region, and the replicas keep its latest 32 apart.
A claim also returns if its own taker was given up without having told of it. Other stores' lists prove nothing, since a region has a new timestamp after each move.
A record starts at the present, because moves before version 7 were never told. The model does not have this second rule.

Having the giver say that it never sent the region was the other way considered. That does not cover one that is lost on its way, nor a giver that restarts.

**Left.** The feeds still expire if the taker took more than 32 later regions, or restarted after taking one. A new process tells only of its newest claim, and may serve any older one that its last had saved.

**Cost.** One more write for each move and each start. Two sections of the snapshot, from version 7, with up to 300 bytes for each store.

**Tests.** `TestALostTakerExpiresOnlyTheFeedsOfARegionThatReachedIt` and `TestARegionThatAnotherOvertookOnItsWayToALostTakerKeepsItsFeeds`.

## A way to end it, not built

Any count of moves that are told apart is an edge, so a higher one was not tried. The replicas would have to know which moves are outstanding. A giver would tell them of each release before it sends the region, and the taker strike that off before it serves it, also after a restart.
The list is then no longer than the pending orders. That is one more write for each move, a new section of the snapshot, and a new duty for givers that must hold across an upgrade. A mistake in it returns a region that the taker has written to, which loses writes where today a feed expires. So it needs the model first.

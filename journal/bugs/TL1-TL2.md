# TL1, TL2: feeds still followed a store that wrongly offered keys

**Found by** a model acting as a tester of the connectors. These are holes in the fix for [PL19](PL19-feeds.md).

**How it showed.** A feed resolved past 19 to 177 of the true leader's writes, with no error. In TL1 the map had refused the wrong store, which got the keys all the same once the capture was
5 s old, or the leader out of reach. In TL2 both stores offered keys that were in transit, and the wrong one answered first.

**Cause.** An offer was remembered only while a connected store had the keys, and a refusal only once the true leader had answered.

**Fix.**
- Every offer is a claim until its store has the keys or leaves them. An answer that attaches keys leaves no claim, so a start leaves none.
- A refusal by the map is kept with the claim, and that store then needs the map's word. It lapses only if the keys' store leaves them without a later tick, which is an ordinary move heard out of order.
- Keys that have had no store are never given against the map. The 5 s are gone.

**Cost.** The heir of a frozen store waits for its own report to reach the map, even after that store is out of reach. A first attach that takes over 5 s looks up all its regions.

**Tests.** `TestANewFeedGivesNoKeysAgainstTheMapHoweverLongTheirLeaderTakes`, `TestAnOfferIsAClaimBeforeItsStoreHasAnswered` and the two `TestAStoreThatTheMapRefused…` in internal/feed/simulation.

**What failed.** A refusal that never lapses made a move wait for the map whenever the heir was heard first. One that lapsed only before the giver's next tick did so whenever the giver's stream was a tick behind.

**Not covered.** A wrong store is followed if it is the only one heard and the map has never refused it, as while keys are in transit.

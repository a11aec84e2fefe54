# MF6: `quarry lag` blamed the stores for keys in a gap of the map

**Found by** a model that ran the outside checker, whose stores had lost some reports ([the record](../checking/outside-record-v8.md)). Seven ranges waited in gaps, and `quarry lag` gave three causes for them.

**Cause.** A cause came from what the stores had said. A feed server hears of regions that change, but not of the gap that one leaves by replacing part of another. So keys whose taker the map could not confirm stayed "in transit", or "offered by two stores".

**Fix.** `Lag` looks up the keys that have either cause, and says "the map does not name the store" for those in a gap. It waits half a second for the replicas, so that a feed server still answers while they are down. Keeping gaps in the frontier would have cost memory and a rule for every region, for a question that is asked by hand.

**Test.** `TestLagBlamesTheMapForKeysInAGap` holds keys in each way, and then resets the map.

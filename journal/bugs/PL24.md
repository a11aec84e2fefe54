# PL24: a move that was waiting kept a hot region from being cooled

**Found by** a model that was giving the demo a hot region.

**How it showed.** One region had 37 times a store's mean load for three minutes, beside a running planner. `quarry rebalance --why` said that it was in the plan, since a new planner would have split it.

**Cause.** A running planner first resumes the moves that its last plan had yet to order, and a region has one move. This one had a change of leader from the first plan, which was made before any load had been reported, behind some 30,000 others.

**Fix.** A hot region on a hot store resumes only a move that cools it. The same region is now split after about 30 s.

**Test.** `TestAMoveThatWaitsDoesNotKeepAHotRegionFromBeingSplit`.

# LE21, PL14: a taker served before the map had answered

**Found by** a model acting as a tester, on the programs of 94ca7c1.

**How it showed.** Removing a dead taker undid a write that it had confirmed. Removing one that never had the region expired its subscribers, since the giver had to assume such writes.

**Cause.** `Lead` served first, and announced afterwards.

**Fix.** The taker serves once the map has saved it. So a map that still shows the giver proves that the taker never served, and the region is taken back with its history. A move costs a round trip more.

**Test.** `TestNoKeyIsLostOrHasTwoOwners`, whose run 0 keeps a live feed through such a removal.

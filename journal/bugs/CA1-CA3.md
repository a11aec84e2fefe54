# CA1, CA3: a stalled or damaged region kept others from being attached

**Found by** a model acting as a tester.

**How it showed.** With `History` stalled for two regions that had moved to a store, no third was attached there (CA1). With it failing for one region,
a restarted feed server never attached that region's neighbours on the store (CA3).

**Cause.** A lane has two scans for each store, and a store never ends a scan of one part early, so two stalled ones filled the lane. And a store knows
its keys, not its regions: it reads a stretch of neighbours as one part and fails all of it, and the feed server asked for the same stretch again.

**Fix.** A scan of one range that has had no answer for 200 ms leaves its lane and goes on, up to 32 for a store. When a part fails, the feed server asks
the map for its regions, and reads each by itself until all of the store's keys are attached. Neither changes how an answer is applied.

**Cost.** A timer for each scan. While a store fails reads, one question to the map at a time, and a `History` call a tick for each failing region instead of each stretch.

**Tests.** `TestStalledMovesHoldUpNoOtherMoveToTheirStore` and `TestADamagedRegionHoldsUpNoNeighbour` in internal/feed/capture.

**A call that stalls** held its neighbours too, and was fixed later. When a scan of one range is overdue, and the map has several regions there and the first on that store, they are read apart
beside it, [until it ends](TN5.md). A store now also answers `Slow` for its only part, unless that is all that was asked for, so that the feed server learns which keys to divide. That costs a lookup for each overdue scan, and a
stalled region takes four or five of its store's 32 turns for each feed server, where it took one or two. `TestAStalledRegionHoldsUpNoNeighbour` shows it.

**Left out.** Scans of several ranges stay in their lanes: on a feed server that is merely overloaded all would be overdue, and each would open another connection.
A part is cut only where the map has regions. Cutting at watches was dropped on paper: a stalled region with many subscribers would take all the store's turns.

A stalled call that nobody waited for kept its turn, so each new connection from a feed server took about two more for each stalled region. That is [fixed](capture-leads.md#abandoned-calls-used-up-a-stores-turns). Two other cures were dropped on paper. Failing a part that
covers such calls would let a holder and its standby fail each other's reads of a slow region for ever. Making it wait would never try again after calls that hang for good.

# NC3: merges beside a cordoned store stopped reads when it went

**Found by** a model acting as a tester.

**How it showed.** The planner went on merging regions that had a peer on a cordoned store. When that store went silent, raftstore froze each such region for 5.3 s.

**Cause.** The planner passed over silent peers, but not those that were about to stop.

**Fix.** It merges no region that has a cordoned peer.

**Test.** `TestNoRegionWithACordonedPeerIsMerged`.

**Cost.** Those merges wait for the cordon's end.

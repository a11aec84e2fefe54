# TF4: a giver hid the loss of writes that an old taker had confirmed

**Found by** a model acting as a tester of the rules of ownership.

**How it showed.** A taker of 94ca7c1 confirmed a write before the map knew of it, and died. The giver took the region back, and feeds went on without the write.

**Cause.** The giver assumed that every taker waits for the map.

**Fix.** Only a store that answers roll calls promises that, and its record says so. A region that is taken back from any other expires its feeds. The write is still lost, as the old node had the only copy.

**Test.** `TestAStorenodeTakesBackARegionThatTheMapDoesNotShow`.

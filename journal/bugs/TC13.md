# TC13: a recovered cluster started 112 s ahead if the lost one had given no timestamp

**Found by** a model acting as a tester, on the programs of 94ca7c1.

**How it showed.** The manual promised less.

**Cause.** With no clock in the timestamps' bucket, the floor counts from an hour back.

**Fix.** From cluster version 5 every tick sets that clock. Older states still start further ahead, which is safe.

**Test.** `TestAClusterThatGaveNoTimestampIsRestoredNoFurtherAhead`. The first case allowed a minute, which LE14's fix has made too little.

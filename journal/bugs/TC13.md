# TC13: a recovered cluster started 112 s ahead if the lost one had given no timestamp

**Found by** a model acting as a tester, on the programs of 94ca7c1.

**How it showed.** The manual promised less.

**Cause.** With no clock in the timestamps' bucket, the floor counts from an hour back.

**Fix.** From cluster version 5 whatever moves timestamps up to the clock sets that clock too. Older states still start further ahead, which is safe.

**Test.** `TestAClusterThatGaveNoTimestampIsRestoredNoFurtherAhead`. The first case allowed a minute, which LE14's fix has made too little.

**What failed, and wrong guesses.** The first fix set it only at ticks, and the case kills its cluster before the first. A second tester found it 172 s ahead.

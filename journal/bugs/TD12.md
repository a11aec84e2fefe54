# TD12: a third restore of a backup that is far ahead went back 10 s

**Found by** a model acting as a tester of the fixes.

**How it showed.** With `examples/node` writing in each life, the third started below timestamps of the second, until the node registered.

**Cause.** Each life's bound was 10 s above the last one's, and a floor allows for a store's slack once. Nothing says how often a backup has been used, so no floor can cover the sum.

**Fix.** Timestamps that are far ahead hardly move, so they need little slack: `storenode` rounds up by 10 ms once they lead its clock by 20 s. Floors rise by that in a third of a second. `Store.HighestTimestamp` gives the rule for other stores. It costs a node whose clock is over 20 s behind a write of its bound for every 10 ms of timestamps.

**Test.** `TestOnlyTimestampsThatFollowTheClockGetMuchSlack`.

**What failed, and wrong guesses.** A store of an earlier release, or one that still rounds up by a minute, can do the same. The server could make it wait for the floors to rise, but that would take half an hour.

# TD12: a third restore of a backup that is far ahead went back 10 s

**Found by** a model acting as a tester of the fixes.

**How it showed.** With `examples/node` writing in each life, the third started below timestamps of the second, until the node registered.

**Cause.** Each life's bound was 10 s above the last one's, and a floor allows for a store's slack once. Nothing says how often a backup has been used, so no floor can cover the sum.

**Fix.** A bound may not take timestamps past the floor of the next restore. [LE14](LE14.md) had that rule for the usual floor. The state now keeps the uptime and clock of its
restore, and so knows how far a floor that is far ahead has risen since. That is at a 32nd of the clock's speed, so after a second restore in a row a store that rounds up by 10 s
waits 5 minutes, and one that rounds up by a minute half an hour. The refusal names a `--time-floor` that ends the wait.

`storenode` does not wait, as it rounds up by 10 ms once timestamps lead its clock by 20 s. That costs a node whose clock is over 20 s behind a write of its bound for every 10 ms of timestamps.

**Test.** `TestSlackDoesNotAddUpOverRestoresOfABackupThatIsFarAhead`, `TestOnlyTimestampsThatFollowTheClockGetMuchSlack`.

**What failed, and wrong guesses.** The first fix changed only `storenode`, which left every other store. Floors that are far ahead could rise as fast as the clock, for a wait of a minute at most.
But a backup taken just after a restore would then lead by 70 s for ever, and its floor would pass that of an older backup which is restored next.

# TD10: after PL12's fix, a drain waited for a store that it did not need

**Found by** a model acting as a tester of the fixes.

**How it showed.** A region had an extra peer on a draining store, and no other store was free. The plan said that it needed another store.

**Cause.** Without `--peers` a region keeps its number of peers, so the draining one must be replaced.

**Fix.** The plan now gives the real cause, and `--peers` finishes the drain.

**Test.** `TestADrainThatWaitsOnlyForANumberOfPeersSaysSo`.

**What failed, and wrong guesses.** Dropping that peer by default was rejected: a region of five among regions of three looks just the same.

# FR2: an heir that had been heard was passed, unless its term was later

**Found by** a model acting as a tester, with a replica and a feed server as processes.

**How it showed.** A store went on ticking keys that had been merged into another store's region, at a higher version and a lower term. The feed server knew of both offers. None of the heir's 20 writes came, since its report was late, and resolved timestamps passed them.

**Cause.** One test, a higher rank *and* term, served both for believing a rival without the map and for doubting the map. The terms of different regions are unrelated.

**Fix.** The keys wait while a connected rival has any rank at which the map might take its report. Three more ways to the same loss were closed:

- The old store's answer could be applied before the heir's first, when its rank was not yet known. A store that merely keeps keys now waits for that answer, unless the rival misses 64 of its ticks. Waiting with no limit stalled 7 of 300 seeds of `TestAnyInterleaving`, behind a deposed store that was frozen.
- A term, `conf_ver` or version that did not fit gave no rank. It now gives the highest.
- An old store that gave no rank could not be outranked. It is now held to the map's.

**Cost.** An old copy that has split its regions by itself cannot be told from such an heir: both offer a higher version than the map has. Its keys' feeds now wait until it is stopped, where they used to go on, and `quarry lag` says why. The tests that expected them to go on now expect that.

**Tests.** `TestAnHeirThatHasBeenHeardIsNotPassedWhateverItsTerm` and `TestKeysWaitWhileAnotherStoreOutranksTheOneThatTheMapNames`, in `internal/feed/simulation`.

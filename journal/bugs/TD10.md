# TD10: after PL12's fix, a drain waited for a store that it did not need

**Found by** a model acting as a tester of the fixes.

**How it showed.** A region had an extra peer on a draining store, and no other store was free. The plan said that it needed another store.

**Cause.** Without `--peers` a region keeps its number of peers, so the draining one must be replaced.

**Fix.** A planner [saves the number of peers](../placement/unattended-planner.md#the-number-of-peers) where the map makes it evident. Elsewhere the plan gives the real cause, and `--peers` finishes the drain.

**Test.** `TestADrainFinishesThoughAnOrderLeftAnExtraPeer`, `TestADrainThatWaitsOnlyForANumberOfPeersSaysSo`, `TestADrainDropsAPeerThatItCannotReplaceOnlyIfTheirNumberIsGiven`. The last
has a map with a gap, and requires that the other regions move, that this one keeps its four, that the message names the flag, and that the flag ends the drain.

**What failed, and wrong guesses.** Dropping that peer by default was rejected: a region of five among regions of three looks just the same. A narrower rule was built, which dropped it only if the region
was on every store that stays. The seeded test of faults refused it at once: it cost a region a copy that no later plan gives back, when a cancelled drain or a new store would have kept it. A drain says
which store to leave, but only the inferred number would say that the rest are enough.

A third rule was built, merged and undone. An ended order kept its region's epoch and peers, and the planner dropped a peer that such an order had left. Within ten minutes a model acting as a tester showed:

| ID | What happened |
|---|---|
| TV2 | A store that also changes peers unordered had a wanted copy dropped for good, since a declined order does not say what the store did |
| TV3 | The peer stayed if half of the regions had one, or if the drop was declined once |
| TV4 | With one copy a region, a drain that used to finish planned the failed transfer again for ever |

A drain that waits, and names the flag that ends it, does less harm.

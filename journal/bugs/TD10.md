# TD10: after PL12's fix, a drain waited for a store that it did not need

**Found by** a model acting as a tester of the fixes.

**How it showed.** A region had an extra peer on a draining store, and no other store was free. The plan said that it needed another store.

**Cause.** Without `--peers` a region keeps its number of peers, so the draining one must be replaced.

**Partly fixed.** The tester's case, whose extra peer no order explains, still fails, and stays in test/known/placement.

**Fix.** From version 5 the record of an order that was not done keeps its region's epoch and peers. If the region is still as that order left it, its number of peers is known: what it had before or was to have after,
whichever is more. The planner drops the rest without `--peers`. An extra peer that no such record explains cannot be told from one that is wanted, so the plan gives that cause, and `--peers` finishes the drain.

**Cost.** A plan also lists the ended orders, if regions differ in their number of peers.

**Test.** `TestADrainFinishesThoughAMoveHasLeftAnExtraPeer`, `TestOnlyAPeerThatAMoveHasLeftBehindIsDroppedUnasked`, and the last seeds of `TestEveryStepKeepsTheRulesWhileStoresDieStallAndReportLate`.
For a peer that nothing explains: `TestADrainThatWaitsOnlyForANumberOfPeersSaysSo`, `TestADrainDropsAPeerThatItCannotReplaceOnlyIfTheirNumberIsGiven`. The second stands beside the tester's case, which
wants the peer dropped without `--peers`. It has the same stores and commands, and requires that the other regions move, that this one keeps its four, that the message names the flag, and that the flag ends the drain.

**What failed, and wrong guesses.** Dropping that peer by default was rejected: a region of five among regions of three looks just the same. A narrower rule was built, which dropped it only if the region
was on every store that stays. The seeded test of faults refused it at once: it cost a region a copy that no later plan gives back, when a cancelled drain or a new store would have kept it. A drain says
which store to leave, but only the inferred number would say that the rest are enough.

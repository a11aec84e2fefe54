# TE10, TE11, TE13: a resume undid what came after the recovery, or dropped a bound

**Found by** a model acting as a tester, on the first version of [lineages](../consensus/lineages.md).

**How it showed.** A lost process fenced a successor with other labels, wiped an operator's new labels, or got timestamps below the bound of a store that it had just registered.

**Cause.** A resume was ranked only against the first session, put its whole old record, and sent the highest timestamp given in place of the store's bound.

**Fix.** It loses to any later session, keeps labels set since the recovery, and sends the higher number. A registration from after the recovery is not counted again. It costs the lost process its store if a tool has relabelled that with `RegisterStore` meanwhile.

**Test.** `TestASessionResumesAfterAForcedRecovery`, `TestAStoreWhoseRegistrationWasLostRunsOnUntilItIsReplaced`.

**What failed, and wrong guesses.** The last timestamp given was taken to be above every bound, but it can be from before a registration.

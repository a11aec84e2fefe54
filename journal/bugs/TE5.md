# TE5: a forced side gave way to the history that it had given up

**Found by** a model acting as a tester, on the first version of [lineages](../lineages.md).

**How it showed.** A forced recovery lost a growth from three voters to five. The three absent ones returned and served beside the two that were forced, which at their next restart set their later writes aside.

**Cause.** A replica without a leader yielded to any lineage that served, and one with a leader listened to none.

**Fix.** A log with entries of a fork never yields to a lineage that lacks that fork. Pings name the lineage that has opened, and its ancestors stop for good. It costs an operator's step where two unrelated forks both have writes. Until the absent majority reaches the other side, it still serves.

**Test.** `TestLaterWritesAreNotSetAsideForTheHistoryThatWasGivenUp`, `TestAMajorityOfALostMembershipStopsServing`.

**What failed, and wrong guesses.** The design assumed that a fork takes a majority from its ancestor. That holds only for one membership, and the simulation lost only learners.

# ZS3: a peer that missed a split hid the loss of one piece

**Found by** a model acting as a tester, on the programs of 8b670f5b. It is [OW2](OW2.md) by another road.

**How it showed.** All the left piece's peers were given up, and a survey listed nothing as lost. The store with the copy from before the split never caught up on the right piece either.

**Cause.** A copy is superseded only if its store has no part in any of its keys.

**Tried, and undone.** Judging a copy by its first key alone deleted live or last copies of the other pieces ([ZS11](ZS11.md), [WS1](WS1.md), [WS2](WS2.md)), which is worse.

**Fix.** That of [WS4](WS4.md): the survey names the keys and the store, and deletes nothing. The tester's case expects them to be made anew at once, and so still fails.

**Test.** `TestAPeerThatMissedASplitHidesNoLoss` follows the advice to its end.

**Still open.** While the left piece has no leader, the store gets no other piece. Its old copy may yet be sent the log up to the split, so it can neither be cut nor share its keys. The case in test/known/stores shows that.

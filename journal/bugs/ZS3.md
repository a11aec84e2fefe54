# ZS3: a peer that missed a split hid the loss of one piece

**Found by** a model acting as a tester, on the programs of 8b670f5b. It is [OW2](OW2.md) by another road.

**How it showed.** All the left piece's peers were given up, and a survey listed nothing as lost. The store with the copy from before the split never caught up on the right piece either.

**Cause.** A copy is superseded only if its store has no part in any of its keys.

**Still open.** Judging a copy by its first key alone was tried, and undone. It deleted live or last copies of the other pieces ([ZS11](ZS11.md), [WS1](WS1.md), [WS2](WS2.md)), which is worse. A fix must take the lost piece out of a copy and leave the rest.

**Case.** `TestZS3_APeerThatMissedASplitHidesNoLoss`, in test/known/stores.

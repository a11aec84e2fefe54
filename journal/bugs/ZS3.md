# ZS3: a peer that missed a split hid the loss of one piece

**Found by** a model acting as a tester, on the programs of 8b670f5b. It is [OW2](OW2.md) by another road.

**How it showed.** All the left piece's peers were given up, and a survey listed nothing as lost. The store with the copy from before the split never caught up on the right piece either.

**Cause.** A copy is superseded only if its store has no part in any of its keys.

**Tried, and undone.** Judging a copy by its first key alone deleted live or last copies of the other pieces ([ZS11](ZS11.md), [WS1](WS1.md), [WS2](WS2.md)), which is worse.

**Fix.** That of [WS4](WS4.md): the survey names the keys and the store, and deletes nothing. The tester's case expects them to be made anew at once, and so still fails.

**Test.** `TestAPeerThatMissedASplitHidesNoLoss` follows the advice to its end.

**Fix of the catching up.** While the left piece had no leader, the store got no other piece: its old copy might yet be sent the log up to the split, so it could neither be cut nor share its keys.
Now a copy that has had no leader for 5 s cedes its last keys to a later region's snapshot, which has all that its log could still write there. It keeps its log, its vote and its other keys, and is whole again once it has applied the split. It cedes nothing that a merge may need.
A build that ceded at once did so at least 87 times under random faults and orders, and lost nothing.

Not chosen: ceding all keys from the snapshot's first on. If two peers of three did that and the third died, a later piece would have no data anywhere.

**Cost.** A new field in a copy's record. A raftstore of v0.8.0 must not run on a folder that has it.

**Tests.** `TestAPeerThatMissedASplitCatchesUpOnTheLivePiece`, `TestACopyThatHasCededKeysLeavesThemAloneAndIsWholeAfterItsSplits` and `TestNoCopyCedesKeysThatAMergeMayNeed`.

**A middle piece** was still stuck if the store had also left a later one. A hole in the copy was the first guess, and a survey's answer cannot express that. But the later piece needs nothing of this store once its removal there is committed. So the receiver of a snapshot asks the leaders of the keys that follow, and if each one's own copy is later and lacks this store, those keys are ceded too.
It waits as before if one of them has no leader, since that may yet need these keys. `TestAPeerThatMissedSplitsCatchesUpOnAPieceBeforeOneThatItHasLeft` shows the fix.

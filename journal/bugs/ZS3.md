# ZS3: a peer that missed a split hid the loss of one piece

**Found by** a model acting as a tester, on the programs of 8b670f5b. It is [OW2](OW2.md) by another road.

**How it showed.** All the left piece's peers were given up, and a survey listed nothing as lost. The store with the copy from before the split never caught up on the right piece either.

**Cause.** A copy was superseded only if its store had no part in any of its keys.

**Fix.** Only the first key's region must leave the store out, since a plan sets a copy aside by that key. The map must still have all the keys at later epochs.

**Cost.** Setting aside the whole copy caused [ZS11](ZS11.md). It now counts as held from the first piece that names its store.

**Test.** `TestACopyFromBeforeASplitIsJudgedByItsFirstPiece`.

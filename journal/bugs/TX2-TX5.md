# TX2 to TX5: more ways in which an old folder hid confirmed writes

**Found by** a model acting as a tester of the [fixes for TP1](TV6-TV11.md).

| ID | How it showed | Cause | Fix |
|---|---|---|---|
| TX2 | After a restore, an old folder leapt past a late true leader, as in TV7 | A store that was given up had had regions on both sides of the keys. Its joined record covered them, and counted as knowing that it had them | A record that goes past both ends of a region is no such evidence |
| TX4 | The same old folder was put back after two losses, and a move then hung on an old receipt, as in TV9 | The leap was from the folder's own version, so it landed on the same state twice | It is from the highest version that a given-up store's record has for the keys |
| TX5 | A running old folder was served at once after a forced recovery | It waited only for rivals that were listed, and the recovery had lost this one's registration | It also waits for a rival that is not listed, until that registers or is given up |

**Tests.** `TestAnOldCopyLeapsPastTheLostOneOnlyWhereItsStoreIsKnown`, `TestACopyWaitsForARivalThatARecoveryHasLost`.

**What is left.** A joined record that begins or ends within the region still counts, though its version may be another region's. A copy that was merged on both sides leaps only its term.

## TX3 is open

After a restore that lost its moves, an old folder serves with only its term ahead. A second old folder, with a later epoch, then outdates it. Its confirmed writes are hidden, and no feed expires. The case is in test/known/handover.

**What failed.** Letting the version leap cures it, and is TV7: the true leader is then outdated for good. To the map and to the first folder, a later old folder and a late true leader send the same report, so no rule
can prefer one and refuse the other. The true leader was chosen, since it needs no mistake by an operator. The first folder keeps its data.

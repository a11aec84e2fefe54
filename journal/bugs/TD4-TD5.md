# TD4, TD5: a store's slack passed the next floor by two more roads

**Found by** a model acting as a tester of the fixes.

**How it showed.** If the backup's timestamps were far ahead of the clock, a second restore went back 50 s. A forced recovery went back 19 s.

**Cause.** LE14's fix added the slack only to the floor that follows the clock, and only for a restore.

**Fix.** A counter that was further ahead than usual, and a typed floor, get the slack too. A lineage opens with the same floors as a restore.

**Test.** `TestASecondRestoreRisesThoughTheBackupIsFarAhead`.

**What failed, and wrong guesses.** Adding the slack to every counter would push timestamps a minute further ahead with each quick restore. A *third* restore could still start below the second: see [TD12](TD12.md).

# Keys whose move only a backup showed were never served again

**Found by** a model that ran `TestNoKeyIsLostOrHasTwoOwners` with 45 seeds, in run 17.

**How it showed.** A taker died once the map had saved it, before its receipt. A backup from then was restored, and the taker was given up. The giver kept its copy for good, and that kept the keys from being made anew.

**Cause.** Since [TI2](TI2.md), any later state without a receipt counted as a possible wrong report, to be reset. An unconfirmed region of a removed store is never reported again, so nothing ended that.

**Fix.** Once the map is whole and a store has been given up, a region that is still unconfirmed is on no store. The giver takes its copy back, as after a reset, and its feeds expire.

**Test.** `TestARegionIsTakenBackIfOnlyABackupShowsItsMove`.

**What failed.** A first version did not wait for the give-up, and could have outdated an owner that the backup did not know.

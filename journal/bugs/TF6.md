# TF6: a reset made a store serve a copy that it knew to be outdated

**Found by** a model acting as a tester of the rules of ownership.

**How it showed.** If its heartbeat came before the true leader's, it served old values and confirmed writes that were then lost.

**Cause.** Any saved report made a region served, and after a reset the map saves the first that comes.

**Fix.** A region that was outdated waits until the stores that are up, and the one that outdated it, have answered the roll call. It is named as kept meanwhile, so the rival cannot be removed without `--give-up-keys`. After a wrong report, the store that made it must therefore answer or be given up, and stores that answer no roll calls add 30 s. [TI4](TI4.md) has what a restart remembers.

**Test.** `TestAnOutdatedCopyWaitsForItsRivalAfterAReset`, and `TestADownStoreIsRemovedOnlyIfTheMapShowsItsKeysElsewhere`.

**What failed.** On paper: waiting for every store, which lets any dead one keep a wrong report's keys unserved; and for none that is down, which serves the old copy for as long as the true leader is.

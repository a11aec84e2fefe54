# WR10: after a long reset, a late full report evicted the owner

**Found by** a model acting as a tester, on the programs of 95ab9d66.

**How it shows.** It took one reset of 600,000 regions, with an owner reporting meanwhile.

**Cause.** The attempt for [WR8](WR8.md) went by amnesties, and those of the early steps had ended.

**Fix.** That attempt is undone. `TestALongResetHoldsUpOnlyTheKeysOfEachStep` sends late reports once the amnesties have ended.

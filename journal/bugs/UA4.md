# UA4: after a restore and a reset, a giver took back keys that had moved on

**Found by** a model acting as a tester, on real processes.

**How it showed.** A giver crashed just after its taker had the region. The keys moved on, the taker was removed, and after a backup they moved to a new store. After a restore and a reset the giver took its copy
back, 512 versions ahead, and outdated the true leader, which started 4 s later. Confirmed writes were hidden, and no reset mended it.

**Cause.** The giver waited only while the map showed a later state, which the reset wiped out. It then took a map that was whole for proof that nobody had served the keys, though no roll call asks a store that a restore has lost.

**Fix.** In a cluster that has ever been restored or recovered by force, a region that the map has forgotten is taken back only on a confirmed give-up, as keys are made anew. The log names the command.
The only other caller of `MapIsWhole`, the example's `-first`, had that rule already.

**Cost.** In such a cluster, a reset and the removal of a taker in the middle of a move need `--give-up-keys`, and that region's feeds expire.

**Test.** `TestAfterARestoreAForgottenRegionIsTakenBackOnlyOnAGiveUp`.

**What is left.** The give-up is the operator's word that every store that is left has started. One that starts after it is outdated, as by a recreation.

# BR5: old nodes opened a restored cluster that their successors could not join

**Found by** a model acting as a tester, on the programs of 528707f1.

**How it showed.** The replicas were lost before the nodes had left v0.5.0. `survey --stores` opened the cluster, the nodes asked to be upgraded, and were then refused with the advice to restore again.

**Cause.** Old nodes register without folders, so no survey ran. Their converted folders name the lost cluster, which an open cluster refuses.

**Fix.** From version 7, a cluster that opens so remembers who was named. Such a store may return with a folder that has no mark, until claims are adopted. It serves nothing until a survey has asked every store, as the first message says.
The client lets it answer without first saving a roll, which it cannot do until it has joined. Overlooking that made the first try hang. A cluster that `--time-floor` opened still refuses, since nobody has said which stores are left.

**Cost.** None.

**Test.** `TestUpgradeOfNodesGoesOnAfterARestore`.

# YB11: after a restore, the second sink of a group from v0.6.0 was refused

**Found by** a model acting as a tester, on the programs of bdb0a8de, in two runs of three. It came with the first fix of [YB1](YB1.md).

**Cause.** The stand-in for a subscription's ID had the cluster's ID in it, which a restore changes.

**Fix.** It has the ID from before any restore.

**Cost.** One more call at a sink's start.

**Test.** `TestASinksSourceOutlastsARestore`.

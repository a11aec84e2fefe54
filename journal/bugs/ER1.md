# ER1: a restored cluster opens beside an old member whose folder is empty

**Found by** the [outside checker](../checking/last-record-v8.md)'s `-restores`, in every such round, with and without claims. Nothing was lost.

**Cause.** Such a replica's status names no cluster, though its member file does. The leader does not count a replica that belongs to none.

**Harm.** It has no data and no vote, so the old cluster serves again only if others return, which the fault model forbids. But a lone replica with its folder is as harmless, and that does count, as a sign that the old cluster has not been stopped.

**Fix.** Its status now names its member file's cluster, and that counts. It does not at the address of a member of the new cluster, so a restore onto the same machines is not held up. An emptied replica of v0.7.0 cannot say, and still passes for stopped.

**Test.** `TestAnOldReplicaOnAnEmptiedFolderKeepsTheClusterClosed`.

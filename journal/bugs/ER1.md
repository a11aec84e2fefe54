# ER1: a restored cluster opens beside an old member whose folder is empty (open)

**Found by** the [outside checker](../checking/last-record-v8.md)'s `-restores`, in every such round, with and without claims. Nothing was lost.

**Cause.** Such a replica's status names no cluster, though its member file does. The leader does not count a replica that belongs to none.

**Harm.** It has no data and no vote, so the old cluster serves again only if others return, which the fault model forbids. But a lone replica with its folder is as harmless, and that does count, as a sign that the old cluster has not been stopped.

**Not fixed.** The author of the restores' code feared that counting it would block a restore onto the same machines. The tester thinks not, since a replica that `init` takes in answers for the new cluster. Neither tried it.

**Case.** `go run ./test/known ER1`.

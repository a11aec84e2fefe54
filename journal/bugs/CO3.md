# An empty disk took the ID of a removed member that had its address

**Found by** a model acting as a tester.

**How it showed.** After a power cut, an emptied member 4 became "replica 3, removed", and the others waited for it for good.

**Cause.** An empty folder believes its first greeting. A replica greets with its snapshot's members until it has replayed its log,
and one with an old disk for longer.

**Fix.** The identity records the version of the membership that gave the ID. While the log is empty, a greeting with a later one
may give another, and the replica opens again. That is no more than emptying an empty disk. The version must rise, so two
addresses of one replica cannot make it change back and forth. It costs one optional field in the `identity` file.

**Test.** `TestAnEmptyReplicaGivesUpAnOutdatedID`.

**Not taken.** Greeting with the log's committed members would have mended the power cut, but not an old disk.

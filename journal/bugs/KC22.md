# KC22: raftstore cannot merge while a peer is down

**Found by** a model reading the project's records.

**How it shows.** With one peer of three down, two regions do not merge in a minute. raftstore also holds a whole snapshot in memory, which has no case.

**Cause.** A merge waits for every copy ([raftstore](../raftstore.md)).

**Still open: no fix has been tried.**

**Case.** `TestKC22_AMergeEndsWhileAPeerIsDown`, in test/known/stores.

# KC22: raftstore cannot merge while a peer is down

**Found by** a model reading the project's records.

**How it shows.** With one peer of three down, two regions do not merge in a minute. raftstore also holds a whole snapshot in memory, which has no case.

**Cause.** A merge waits for every copy ([raftstore](../placement/raftstore.md)).

**Still open.** One fix was worked out, and later [built](../../experiments/stores/merge-with-a-majority.patch). A follower would refuse the merge's entry until its own copy is frozen, and one that is late would get a snapshot instead.
It has two faults. With five peers, one that has applied the merge no longer votes in the right region, so a live majority can be unable either to freeze or to commit. And in a rolling upgrade, an old follower crashes on such an entry at every start.
Built, it passed the case in 3 s, and 15 rounds in which one store stays dead among random orders. But it has a third fault, which the patch's own test shows: a merge's entry may come to nothing, and its right region thaw.
A follower that is behind then refuses that entry until the log is cut past it, and a majority may need that follower. So it trades a merge that waits for a region that stops, and does not ship.
A [second build](../../experiments/stores/withhold-a-merge.patch) has the leader keep the entry from such a follower until it has applied that, by when it has done nothing or been cut from the log. It passed the case in three runs of three, with the dead store's return, and has no third fault.
But if the leader dies before the commit, its heir may lead only the left region, and never hear that the last follower is frozen. The patch's failing test shows that state. The fault among five peers stays too, and a leader of v0.8.0 withholds nothing.
The way that remains is to carry the right region's log in the entry, or a snapshot of it once that is cut.

Dropping the dead peer from both regions first does work: they then merged in 0.3 to 0.4 s, in three runs, and the store got its copy back once it had returned. While it is dead the region is no less safe, and it would need a snapshot under any fix.
A store may not do that unordered, and a planner does it already once it takes the store for lost.

**Case.** `TestKC22_AMergeEndsWhileAPeerIsDown`, in test/known/stores.

No promise covers a merge while a peer is down, or an example's memory. The regions go on serving, so both are missing features.

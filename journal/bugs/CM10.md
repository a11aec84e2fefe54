# CM10: room was judged without history

**Found by** a model acting as a tester.

**How it showed.** A region of 1 MiB, whose one key had been written 80 times, was drained into a store of 32 MiB, and filled it.

**Cause.** The map has the size of the live values, and a move carries every version. Only the region's own stores know that size.

**Fix.** Before `storenode` or the example Raft store copies a region on a planner's order, it adds up what it would send, with `Client.CheckRoom`, and declines if that does not fit. A running planner then prefers another store. For these stores that also covers a region with no size ([PR1](PR1.md)).

**Cost.** The giver reads the region once more, or twice in `storenode`, and asks a replica for the taker's room.

**Tests.** `TestAStoreDeclinesAPlannedCopyWhoseHistoryDoesNotFit`, `TestAfterACopyIsDeclinedThePlannerTriesAnotherStore`.

**Later.** Copies to one store at the same time were each checked alone, until [room was reserved](../placement/unattended-planner.md#room-for-a-copy). `drain` still accepts by the map's sizes ([XA2](XA2.md)).

**Rejected.** Reporting sizes with history. Size queries promise the live bytes, and a region of one key would be split for ever.

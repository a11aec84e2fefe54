# TM3: `member add` refused an empty replica that had been taken for a removed member

**Found by** a model acting as a tester, on the fix for [CO3](CO3.md).

**How it showed.** A member that was down during a removal greeted the empty replica at that address with the removed ID. `member add` then said that its folder was not empty.

**Cause.** Such a replica gives its ID up at a later greeting, but the leader refused before it had sent one.

**Fix.** A probe's reply says whether the replica holds any state. If it holds none, and its ID is no member's, it is added. It also gives up an ID that it has from a lineage which was given up.
It costs one optional field.

**Tests.** `TestAnEmptyReplicaThatWasTakenForARemovedMemberCanBeAdded`, `TestAnEmptyReplicaGivesUpAnIDFromAHistoryThatWasGivenUp`.

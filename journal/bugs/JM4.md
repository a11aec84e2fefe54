# JM4: departed IDs piled up

**Found by** a model acting as a tester, on the programs of v0.8.0.

**How it showed.** One store split and merged, and took its IDs in falling blocks of 64. After 32 million IDs a replica had 21 million tombstones and 2.3 GiB, beside a map of one region.

**Cause.** Looking up the IDs between a tombstone and the next run was paid from the same credit as compacting, so compaction could fall behind for good.

**Fix,** from version 9. While a queue is too full, each reshape compacts its two tombstones whatever the credit. Those that the credit does not cover look nothing up, and join only runs that they touch.
The runs that this leaves apart have a live ID or a tombstone between them, so they are bounded too. Two more ways to the same pile were found by reading:

- A report that a run outdates gets a tombstone, and none is compacted until a wide merge has been paid for. Such reports paid nothing, so they could add tombstones at will. Each now pays as a reshape does.
- Each of the two queues had room for a tombstone a span, at 50 to 80 bytes. A store at its quota could so double what it had paid for. Past 2 million spans, a queue now has room for a quarter of them, or 2 million.

| Option | Why not |
|---|---|
| Make lookups free | Five times the work for such a store, in the serial stage |
| Never look up while a queue is full | One silent region keeps it full on an honest map, which would then have a run for each live ID |
| Charge each tombstone to a store, and refuse | The store that merges is not the one that chose the IDs, and merges must be saved |

**Cost.** On a map of over 2 million regions that is far behind, an evicted region's record can be compacted sooner, after a quarter of the map has left. See [KC14](KC14.md).

**Test.** `TestTombstonesDoNotPileUpWhateverTheOrderOfIDs`, `TestOutdatedReportsLeaveFewTombstonesAfterAWideMerge`, `TestALargeMapHasFewerTombstonesThanSpans`.

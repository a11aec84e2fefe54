# OP1, PL6: after a restore, a giver erased a region or took it back

**Found by** a model acting as a tester, on the programs of 94ca7c1.

**How it showed.** A region was on its way to a store newer than the backup. The giver erased the only copy, or both nodes led it.

**Cause.** The example took "not listed" for "removed", and a map that was behind for one that had moved on.

**Fix.** The library acts only on a record of removal, and on regions that have been reported since the restore. Where the map has forgotten the keys, it waits until every store has answered a roll call. Until then they are not served.

**Test.** `TestNodeConforms/ownership`, with the planted bug `node-9-take-absence-for-removal`, and `TestNoKeyIsLostOrHasTwoOwners`.

**Wrong turns.** Reporting the leaving region in its old state would have needed no roll call. But after a reset it takes the gap's mark, and locks out the taker's later pieces.

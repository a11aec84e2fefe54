# YB6: keys moved to added partitions once retention had emptied partition 0

**Found by** a model acting as a tester, on the programs of 4f41b816.

**How it showed.** Two partitions grew to five, and partition 0's records were deleted while the sink was stopped. Then 12 of 20 keys had records in two partitions.

**Cause.** Only partition 0 was searched for a marker.

**Fix.** The search goes on past each partition that has lost its beginning and has no marker of the subscription's.

**Cost.** A new subscription's first start on an old, shared topic can read all of it, where it read one partition.

**Test.** `TestAMarkerIsFoundWhereverRetentionHasLeftOne`.

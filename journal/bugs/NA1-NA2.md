# NA1, NA2: a group's markers passed Kafka's loss of a part's last changes

**Found by** a model acting as a tester, on the later fixes to the sinks.

**How it showed.** A partition lost a change that the second part had checkpointed since the last marker. The first part marked past it. If the second part's sink was running, it then stopped, with advice that kept the gap (NA1). If it had been restarted, and other records made up the offsets, nothing noticed (NA2).

**Cause.** The part that marks knew only its own records, and a bookmark had only the sum of the partitions' ends.

**Fix.** Each part saves its last record in every partition with its checkpoint, and a marker relies on all of those. See [trails](../subscriptions/kafka-trails.md).

**Cost.** A bookmark takes 12 bytes a partition.

**Tests.** `TestNoMarkerPassesWhatAnotherPartHasLost` and `TestAMarkerReadsBackEachTrailThatMayBeFromBeforeItsProof`.

**What failed.** The first answer only told such a group to start afresh. No marker passes the gap now, so the lowest one is sound advice again.

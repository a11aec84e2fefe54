# NS2: other partitions made up for one that had lost its end

**Found by** a model acting as a tester, on the first fixes to the sinks.

**How it showed.** One partition of eight lost three changes and a marker while the sink was down. The sink went on.

**Cause.** The bookmark has the sum of the partitions' ends, and the sink's own next marker added more to the others than that one had lost.

**Fix.** A marker is one transaction, so a partition that lacks one which another has committed has lost its end. [Trails](../subscriptions/kafka-trails.md) have since replaced that rule and the sum.

**Cost.** A second reading of the topic, if the first finds such a difference.

**Test.** `TestOtherPartitionsDoNotMakeUpForOneThatHasLostItsEnd`.

**What failed.** The decision's page had said that only other producers could make up the sum.

# VF3: a topic with no marker took a subscription that was made again

**Found by** a model acting as a tester, on the programs of cdbbc799. It is [SK3](SK3.md) by another road.

**How it showed.** A sink stopped within its contents. Keys were deleted, and the subscription was made again. The same topic admitted it, and kept the deleted keys.

**Cause.** Only markers named their subscription's ID.

**Fix.** Every record does, and a partition without a marker is judged by its last change of that name.

**Cost.** About 50 bytes a record, before compression. A first start beside other subscriptions' records reads every partition, where it had stopped after one.

**Test.** `TestATopicWithNoMarkerYetTakesNoOtherSubscription`.

# NF5: a neighbour's markers move keys to other partitions

**Found by** a model acting as a tester, on the programs of 61b0db39. It is what [VF4](VF4.md)'s fix left.

**How it showed.** Two subscriptions of v0.6.0 shared a topic, and one began after it had grown. A later subscription put 15 of the other's 20 keys in new partitions.

**Cause.** `keyedPartitions` takes anybody's markers, and those do not say whose keys a new subscription has.

**Fix.** A subscription with no records of its own needs a topic whose records all give one number of partitions, or else `--partitions`. See [sinks-guess-nothing.md](../subscriptions/sinks-guess-nothing.md).

**Test.** `TestANewSubscriptionTakesNoTopicWhoseRecordsDisagree`.

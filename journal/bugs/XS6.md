# XS6: a later subscription moved keys to added partitions

**Found by** a model acting as a tester, on the programs of 0f354bad.

**How it showed.** After partitions were added and the parts changed with a new subscription, 15 of 20 keys were in two partitions.

**Cause.** The number of partitions that keys are spread over was read only from markers of the same name.

**Fix.** A subscription with no marker in the topic takes the number from the last marker of any other.

**Cost.** An unrelated new subscription does not use the added partitions either. Markers of v0.6.0 have no number.

**Test.** `TestALaterSubscriptionLeavesKeysInTheirPartitions`.

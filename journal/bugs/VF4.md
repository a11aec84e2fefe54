# VF4: a later subscription moved the keys of v0.6.0's topic to added partitions

**Found by** a model acting as a tester, on the programs of cdbbc799. It is [ZF8](ZF8.md) by another road.

**How it showed.** After an upgrade and a change of parts, 15 of 20 keys were in two partitions.

**Cause.** Another name's records counted only if they said how keys are spread, which those of v0.6.0 do not.

**Fix.** One function, `keyedPartitions`, judges the subscription's own markers and, failing those, anybody's.

**Cost.** None.

**Test.** `TestALaterSubscriptionKeepsToThePartitionsOfMarkersThatGiveNoNumber`.

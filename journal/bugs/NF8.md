# NF8: a successor that ended before its first marker had no start that was admitted

**Found by** a model acting as a tester, on the programs of 61b0db39. It came with the fix of [VF2](VF2.md).

**Cause.** A topic showed a subscription's admission only with its first marker, and the checkpoint is saved before that. A folder notes it at once.

**Fix.** So does a topic now: the sink repeats each partition's last marker under its own ID, before it saves anything.

**Cost.** One more marker, under the transactional ID of part -1, which fences no sink.

**Test.** `TestATopicStaysASuccessorsThoughThatEndsBeforeItsFirstMarker`.

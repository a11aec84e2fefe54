# NA4: the write that found Kafka's loss stayed ahead of what was sent again

**Found by** a model acting as a tester, on the later fixes to the sinks.

**How it showed.** A partition lost `a=1`. The sink wrote `a=2`, noticed the loss by its offset, aborted it, and sent both again. A reader that takes aborted records dropped `a=1`. A marker could be left behind a gap in the same way.

**Cause.** The client connects again by itself, so nothing looked at the topic before that write.

**Fix.** Records go only over connections that were open, and to leaders that led, when the topic was last read back. See [trails](../subscriptions/kafka-trails.md).

**Cost.** A broken connection or a new leader now ends the transaction, which is sent again by a new producer.

**Tests.** `TestNotEvenAnAbortedRecordFollowsWhatKafkaHasLost` and `TestNothingGoesToANewLeaderUntilItHasShownTheTrail`.

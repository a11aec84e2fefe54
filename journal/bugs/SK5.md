# SK5: a replaced sink's write landed last in Kafka (also KF3)

**Found by** a model acting as a tester, on the programs of 528707f1.

**How it showed.** A killed sink's put was held up on the link, and arrived after its successor had sent the key's delete. Compaction would have kept the put.

**Cause.** Each run was a new producer, so the broker had nothing to refuse it by.

**Fix.** Each part has one transactional ID. The feed's own repeats are dropped too. See [sinks.md](../subscriptions/sinks.md#fences-and-identity).

**Cost.** A commit for each portion, a right to the transactional IDs, and memory for each key changed since the last resolved timestamp. A sink of v0.6.0 is not fenced.

**Test.** `TestKafkaRefusesASinkThatWasReplaced`, `TestASinkOutlastsBeingFencedByOneThatItReplaced`.

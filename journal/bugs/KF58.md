# KF58: a long value stopped a Kafka sink, though the topic would take it

**Found by** a model that read the project's own records, at 528707f1.

**How it showed.** A value may have 8 MiB, and the sink refused any above `--max-bytes`.

**Cause.** That flag limited a change as well as a batch.

**Fix.** A longer change goes alone, and the topic decides. If it refuses, the sink must still stop, since it skips nothing.

**Cost.** None.

**Test.** `TestTheLongestChangeReachesATopicThatTakesIt`.

# CN10: a sink ignored Kafka's report of a lost batch

**Found by** a model acting as a tester, on the programs of 528707f1.

**How it showed.** The broker acknowledged a batch, lost it, and refused the next for the gap. A marker passed the lost change.

**Cause.** Without transactions, franz-go resets its sequence numbers and goes on.

**Fix.** A gap in sequence numbers, or an offset that goes back, ends the run. The next begins at the checkpoint, and the log says why.

**Cost.** Repeats. What Kafka loses from before the checkpoint can only be reported.

**Test.** `TestAGapInKafkaEndsTheRun`, `TestASinkGoesBackToItsCheckpointWhenKafkaReportsAGap`.

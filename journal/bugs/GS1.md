# GS1: markers passed a change whose commit Kafka had lost

**Found by** a model acting as a tester, on the fixes of this release.

**How it showed.** A broker came back without one record, the last transaction's commit. A reader with `read_committed` got later markers, and never the change.

**Cause.** A trail ended at the change. The brokers write its commit later, at an offset that the producer is never told.

**Fix.** Reading a change back goes on to the end of its transaction, which must be a commit. If there is none yet, a new producer settles it, since the brokers admit that only once they have written every commit. A marker waits for another part to do so.

**Cost.** One more request for each record that is read back.

**Test.** `TestARecordWhoseCommitKafkaHasLostCountsAsLost`.

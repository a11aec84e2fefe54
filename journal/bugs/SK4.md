# SK4: a retriable Kafka error ended a sink and its standby

**Found by** a model acting as a tester, on the programs of 528707f1.

**How it showed.** 15 s of `UNKNOWN_TOPIC_OR_PARTITION` made both exit, blaming a change.

**Cause.** Any record that franz-go gave up on was taken as refused.

**Fix.** `internal/sink/errors.go` lists the final errors. After any other, a new producer sends the transaction again. A topic is missing only at the start, and if no broker knows it.

**Cost.** A sink whose topic is deleted waits, and says so. It stops if the topic is made again.

**Test.** `TestKafkaIsTriedAgainAfterAnErrorThatCanPass`, `TestKafkaStopsAtAnErrorThatCannotPass`.

# GS5: a long record could not be read back over a slow link

**Found by** a model acting as a tester, on the fixes of this release.

**How it showed.** With a value of 7 MiB and 500 KB a second, a group's markers stopped for good.

**Cause.** Kafka's client gives a whole answer 10 s, and [trails](../subscriptions/kafka-trails.md) read whole records.

**Fix.** The time counts from the answer's last bytes.

**Cost.** A marker waits while such a record is read, after a new connection.

**Test.** `TestAnAnswerOfKafkasIsWaitedForUntilItFallsSilent`.

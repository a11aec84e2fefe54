# OU8, OU9: an ending sink aborted its successor's transaction, and one waits on too few brokers

**Found by** a model acting as a tester, by reading Kafka's source.

**How it showed.** Neither was run on Kafka itself.

**Cause.** `prepareInitProducerIdTransit` in Kafka's `TransactionCoordinator` aborts an open transaction without comparing epochs. And `COORDINATOR_NOT_AVAILABLE` is the answer both while its topic cannot be made and during an outage.

**Fix.** An ending sink first aborts with its own epoch, and asks for a new one only if that is not fenced. The wait stays, since it cannot be told from an outage: it comes before anything is taken over, and each line of the log names the setting.

**Cost.** One more request when a sink ends in a transaction.

**Test.** `TestASinkThatEndsLeavesItsSuccessorsTransactionAlone`, `TestASinkSaysThatItWaitsForKafkasTopicOfTransactions`.

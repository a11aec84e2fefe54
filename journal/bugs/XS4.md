# XS4: a stopped sink left its Kafka transaction open

**Found by** a model acting as a tester, on the programs of 0f354bad.

**How it showed.** After SIGTERM, readers with `read_committed` got nothing for 60 s, even of another subscription.

**Cause.** Since cca0c3fb a sink writes in transactions, and only its successor aborted one.

**Fix.** When a stop or a final error ends a transaction, the sink asks for a new producer epoch, naming its own. That aborts it. EndTxn was not used, since older brokers would take records that arrive after it. Run only against kfake.

**Cost.** Stopping takes up to 3 s longer if the brokers do not answer. A killed sink's transaction still lasts until a restart or its timeout.

**Test.** `TestASinkThatIsStoppedLeavesNoTransactionOpen`.

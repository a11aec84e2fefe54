# CC2: later changes got past one that Kafka refused

**Found by** a model acting as a tester, on the programs of 528707f1.

**How it showed.** A sink began on a backlog whose first value was too long. In 28 of 30 tries the topic began in the middle of a key's history, so a reader dropped the earlier changes when they came.

**Cause.** The sink assumed that a call's records are all buffered before any is sent. franz-go deals a new client's records to partitions while it flushes, and a refusal fails only those dealt so far. Transactions alone do not help, since readers see aborted records by default.

**Fix.** A hook holds each answer back until all the records have been dealt. Waiting before the flush was considered, but the last flush's sending loop can still be running.

**Cost.** A counter for each record.

**Test.** `TestNothingGetsPastARefusalThatComesWhileRecordsAreDealt`. Without the hook, 26 to 32 of its 100 records got past, in 5 runs of 5.

# MA13: one subscriber's named subscriptions exhausted a replica's memory

**Found by** a model acting as a tester, on the programs of 94ca7c1.

**How it showed.** 16,384 subscriptions with two keys of 16 KiB took a replica to 2.8 GiB. Stores' labels allowed twice as much.

**Cause.** Only the count and each record were limited, and a snapshot holds the tables several times over.

**Fix.** From cluster version 5, the records of a table that have over 1 KiB of keys or labels share 32 MiB. Usual ones are not counted, so nobody can shut them out this way. What was saved beyond the limit still opens, and can be renewed.

**Cost.** Adding a long record walks its table.

**Test.** `TestLongRecordsShareALimitThatSparesTheUsualAndTheOld`.

**All the names.** One subscriber could still take all 16,384. From cluster version 7 it can create one only while it owns fewer than are left, so it gets at most half. Past half, a creation by a subscriber walks the table. The test is `TestOneSubscriberLeavesNamesForOthers`.

# NK1: hashistore served a folder whose logs were older than its mark

**Found by** a model acting as tester, and at the same time by the one that fixed JW4. v0.8.0 has it too.

**How it showed.** A copy of a running store was brought up to date only in part. It gave 404 for 100 confirmed keys.

**Cause.** The mark is in another file than the logs, and the fix of [JW4](JW4.md) asked only that a log was there.

**Fix.** The kit's record also has each log's count of transactions, which bbolt keeps. That costs no further write.

**Test.** `TestAFileThatIsOlderThanTheKitsRecordIsRefused`.

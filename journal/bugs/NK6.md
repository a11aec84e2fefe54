# NK6: each refused start made an old log look newer

**Found by** a model acting as tester, on the first fixes, before any release had the bug.

**How it showed.** Eight starts on an old copy were refused. After `cp -au`, which then skipped the log, hashistore served without five confirmed keys.

**Cause.** The check of [NK1](NK1.md) opened each log for writing, which is a transaction.

**Fix.** It only reads.

**Test.** `TestAFileThatIsOlderThanTheKitsRecordIsRefused`.

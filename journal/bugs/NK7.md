# NK7: the check of a log crashed on one without buckets

**Found by** a model acting as tester, on the first fixes, before any release had the bug.

**How it showed.** A hashistore of v0.8.0 was killed just after bbolt had made a new log. The new program then panicked at every start.

**Cause.** Since [NK6](NK6.md) the check only reads, so nothing made the buckets that it looked in.

**Fix.** A log that has had no transaction is empty.

**Test.** `TestALogThatACrashLeftWithoutBucketsIsEmpty`.

# RC5: an example store hangs on a full disk

**Found by** a model acting as tester.

**How it shows.** After 24 MiB of writes, the disk of node or raftstore fills. Writes get no answer, the log grows quickly, and SIGTERM does not end it. Nothing confirmed is lost.

**Cause.** Pebble reuses its log files, so only flushes meet the full disk. It retries them for good, and the stores do not watch its background errors.

**Still open: no fix has been tried.**

**Case.** None. It has been shown only on a file system mounted for the purpose.

# RC5: an example store hangs on a full disk

**Found by** a model acting as tester.

**How it shows.** After 24 MiB of writes, the disk of node or raftstore fills. Writes get no answer, the log grows quickly, and SIGTERM does not end it. Nothing confirmed is lost.

**Cause.** Pebble reuses its log files, so only flushes meet the full disk. It retries them for good, and the stores do not watch its background errors.

**Fix.** Both stores exit at Pebble's first background error, and name the cause and the next step. They cannot stop in order, since Pebble's `Close` waits for the stalled write. A store may crash at any point.

**Cost.** An error that would have passed by itself now costs a restart.

**Test.** `TestAFailedFlushEndsTheProcess`, in examples/node and examples/raftstore.

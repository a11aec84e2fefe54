# TE9: with its log unread, a replica's HTTP API ended up answering only 429

**Found by** a model acting as a tester of the fixes.

**How it showed.** Each watcher that hung up could keep one of the 256 slots.

**Cause.** gRPC and its HTTP gateway wrote their errors straight to standard error, past LI2's fix.

**Fix.** They go to the server's log.

**Test.** `TestGRPCLogsToTheServersLog`.

# TG8: after MA4's fix, a busy gRPC store was closed for readers' sake

**Found by** a model acting as a tester of the fixes.

**How it showed.** With over 256 writes open on a connection, it counted as a reader.

**Cause.** Writes were now charged, against an allowance that had been set for reads alone.

**Fix.** The allowance covers all 1,024 calls that a connection can have open. The total for all stores still bounds it.

**Test.** `TestAWriterIsClosedForReadersOnlyOnceItTakesMoreThanAllItsWritesCan`.

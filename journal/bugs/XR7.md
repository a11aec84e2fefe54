# XR7: dead workers kept a sink from starting with --after

**Found by** a model acting as a tester.

**How it showed.** After a restore, the only sink exited with "stop the other workers first", naming the backup's.

**Cause.** A dead worker is listed until its lease is over, and the sink refused at once.

**Fix.** It waits up to 8 s for the leases, of 3 s, to end.

**Cost.** The refusal over a live worker comes 8 s later.

**Test.** `TestASinksStartOutwaitsDeadWorkers`.

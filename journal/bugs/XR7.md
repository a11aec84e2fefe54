# XR7: dead workers kept a sink from starting with --after

**Found by** a model acting as a tester.

**How it showed.** After a restore, the only sink exited with "stop the other workers first", naming the backup's.

**Cause.** A dead worker is listed until its lease is over, and the sink refused at once.

**Fix.** It waits until the leases have ended, and refuses once it sees one renewed. A first fix waited for 8 s, which is too short if the cluster stands still meanwhile.

**Cost.** The refusal over a live worker comes one renewal later. Replicas of v0.6.0 show no renewals, so with those it waits until the other workers stop.

**Test.** `TestASinksStartOutwaitsDeadWorkers`.

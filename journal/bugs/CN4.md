# CN4: a worker that was cut off consumed beside its successor (also KF59)

**Found by** a model acting as a tester, on the programs of 528707f1.

**How it showed.** A worker lost its way to the replicas, and not to the feed server. Its part moved, and both consumed a change made 30 s later.

**Cause.** Nothing ended the lease on the worker's side.

**Fix.** `Next` gives a part's batch only within 2 s of sending a renewal that succeeded, and otherwise waits. Ending the call instead would throw its work away at every slow election.

**Left.** A worker that is frozen with a batch in hand still has it when it wakes. Only its destination can refuse that: see [KF4](KF4.md).

**Cost.** Groups stand still while the replicas do. A reading of the clock for each batch.

**Test.** `TestAWorkerGetsNothingWhileItsPartMayHaveMoved`.

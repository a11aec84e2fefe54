# KF32: a group's parts were slow to move under faults

**Found by** a model's [outside check](../subscriptions/groups.md#checked-from-outside). **Still open.**

**How it showed.** Beside other faults, on two full cores, parts took up to 8.4 s to leave a dead worker, and JavaScript workers had their share up to 31 s after they were started.
With no other fault those took at most 3.2 s, and 1.6 s from joining. The 31 s include the start of Node.js, which took 3 to 6 s even in the calmer run.

**Cause,** by reading. A lease lasts 3 s of the cluster's uptime, which stands still while no replica leads, and those runs killed and froze leaders. Counting that time would take every live worker's parts after each outage. The 31 s were not traced.

A shorter wait after an outage was weighed, and not built. A worker stops by its own timer before the lease ends, which is all that keeps two from consuming one part. Only uptime is sure to have passed for it too: the outage's length would come from the replicas' clocks, which can jump, or from a new leader that does not know when the last renewal was taken.

**Case.** `go run ./test/known KF32` freezes the replica for 4 s as a worker dies. The part moved after 7.0 s.

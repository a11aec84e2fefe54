# KF32: a group's parts were slow to move under faults

**Found by** a model's [outside check](../subscriptions/groups.md#checked-from-outside). **Still open: it has not been traced or run again, and no fix has been tried.**

**How it showed.** Beside other faults, on two full cores, parts took up to 8.4 s to leave a dead worker, and JavaScript workers had their share up to 31 s after they were started.
With no other fault those took at most 3.2 s, and 1.6 s from joining. The 31 s include the start of Node.js, which took 3 to 6 s even in the calmer run.

**Case.** None, since no cause is known, and the only sign is a real latency.

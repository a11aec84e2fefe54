# PN3: one peer too many hid a broken rule

**Found by** a model acting as a tester.

**How it showed.** Four peers in one zone, under `--peers 3 --spread zone`, left status and the metrics healthy.

**Cause.** The census took every such region to be half way through a move.

**Fix.** It is excused only if it had an order at some time during the census: one that was pending at its start or its end, or was added and ended in between.

**Cost.** Each census lists the orders once more. An extra peer that an ended order has left makes the cluster unhealthy until the planner drops it.

**Tests.** `TestACensusCountsEachRisk`. Two of its rows asserted the bug. They now have an order, and have twins without one.

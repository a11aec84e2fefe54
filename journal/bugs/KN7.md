# KN7: the planner dropped a peer that was added by hand

**Found by** a model that read the project's records.

**How it showed.** `quarry order add-peer` ended well, and a planner then dropped a peer again, since it had saved three as [the evident number](../placement/unattended-planner.md#the-number-of-peers).

**Cause.** The command did not look at the rules.

**Fix.** While a planner runs, it refuses a peer that the region's rule has no place for, and names `rule set` and `order move`. It still adds one beside a peer that lags.

**Cost.** Beside a planner, a move by hand in two commands now takes `order move`. The planner could have undone it in between.

**Test.** `TestAPeerThatAPlannerWouldDropIsNotAddedByHand`.

**Still open** if the planner starts afterwards, with no rule. The map is then the one that a cancelled move leaves, whose extra peer must go ([KC33](KC33.md)). Telling them apart by the orders that have ended [was built, and failed](TD10.md). `go run ./test/known KN7` shows it.

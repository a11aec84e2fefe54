# ZS10: a move between nodes of v0.5.0 hangs if its taker is upgraded

**Found by** a model acting as tester. v0.6.0 has the bug too. It is [YC13](YC13.md) by another road.

**How it shows.** An examples/node is upgraded while a region is on its way there. Nobody serves the keys until the giver has been upgraded too, and `quarry survey` has run.

**Cause.** The giver has released the region, and the new taker cannot read what it sends.

**At first** no fix was tried: the taker would need code only for old programs. The steps of that upgrade now say to let moves end first.

**Case.** `TestZS10_AMoveEndsThoughItsTakerIsUpgraded`, in test/known/placement.

## Closed in v0.8.0

A node of v0.5.0 cannot start beside new replicas, so none is left to give a region. [Refusing older programs](../operating/older-programs.md) has the rule and its tests, which replace any known case named above.

# UM1: a forced recovery hides a recreation that is under way

**Found by** a model acting as a tester of the fix for [UF3](UF1-UF4.md), on real processes.

**How it showed.** A node of 94ca7c1 had regions on their way. After a reset and a give-up, a store was told to make their keys anew, and was paused. A forced recovery followed. The regions arrived, and
their taker confirmed writes. The paused store resumed, and 18 of 27 of those writes were gone. With no recovery, or with an upgraded giver, none was lost.

**Cause.** A forced recovery ends pending orders, though their stores may be at work. So `Take` finds no order to refuse the region for, and the old giver names no copy.

**Fix.** Only a [survey's plan](../ownership/surveys.md) makes keys anew, and silence is no answer to a survey. A store takes no region that was sent before its last plan, or in another cluster.

**Test.** `TestOwnership/UM1`. It replays a region from a store that was given up, before, during and after a restore through which the new owner is paused. Its nodes are all of this release.

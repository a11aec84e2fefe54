# WR1: a reset of other keys left a region with an old size

**Found by** a model acting as a tester, on the programs of 68288a38. It came with [the rule for resets](../after-a-reset.md).

**How it showed.** A full report was asked for again, the short one behind it was saved, and the repeat then overwrote that.

**Fix and test.** Those of [WR8](WR8.md). Keys that were reset can still show the older size until their next report.

# WR1: a reset of other keys leaves a region with an old size

**Found by** a model acting as a tester, on the programs of 68288a38.

**How it shows.** The map keeps the earlier of two sizes until the next report.

**Cause.** Under [the rule for resets](../after-a-reset.md) a full report is asked for again, while the short one behind it is saved.

**Open.** The attempt for [WR8](WR8.md) mended it only for keys that were never reset. The known case shows it.

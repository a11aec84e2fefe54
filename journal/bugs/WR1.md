# WR1: a reset of other keys leaves a region with an old size

**Found by** a model acting as a tester, on the programs of 68288a38.

**How it shows.** The map keeps the earlier of two sizes until the next report.

**Cause.** Under [the rule for resets](../ownership/after-a-reset.md) a full report is asked for again, while the short one behind it is saved.

**Fix.** Short reports are held to the same rule, and only by resets of their own keys. A report with no counter waits in the client for any of its region that gave an older position.
The first attempt for [WR8](WR8.md) had mended it only for keys that were never reset.

**Cost.** A store without counters can wait a round trip, if it reports one region twice within that time.

**Tests.** `TestAResetLeavesARegionsReportsInOrder`, `TestAReportWithNoCounterWaitsForTheAnswerToItsRegionsLast`.

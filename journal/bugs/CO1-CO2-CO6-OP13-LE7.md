# CO1, CO2, CO6, OP13, LE7: a forced recovery forked the log and left no mark

**Found by** models acting as testers, on the programs of 94ca7c1.

**How it showed.** After a forced recovery that lost writes, the absent voter returned. It was counted for entries that it lacked, so a write was acknowledged
from one disk; or it won an election, and later writes vanished. It, or a learner, served the lost map for good. A lost `member add` gave one ID to two replicas.

**Cause.** The new history used the lost one's terms, indexes and versions of the membership again, and nothing told the two apart.

**Fix.** A forced recovery without proof begins a [lineage](../consensus/lineages.md). Members of another are not heard, and are refilled once it serves. That page has the costs.

**Test.** `TestSeedsWithForcedRecoveries`, which failed in 40 of 100 seeds before the fix; `TestWhoFoundsALineage`; the scenarios in `simulation/lineages_test.go`;
`TestAReplicaThatMissedAForcedRecoverySetsItsLogAsideAndIsRefilled`.

**What failed, and wrong guesses.** The first design let a member of the old lineage answer as an empty disk without any floor, which could drop the very log
that the recovery had chosen. [lineages.md](../consensus/lineages.md#what-the-simulation-found) lists that and three stalls.

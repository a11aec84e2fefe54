# WR8: a long reset holds up full reports of all keys

**Found by** a model acting as a tester, on the programs of 68288a38.

**How it shows.** During a reset of a million regions, a store 10 ms away could announce nothing for 5 s.

**Cause.** Under [the rule for resets](../ownership/after-a-reset.md), each step makes every full report on its way too old, whatever its keys.

**Fix.** The tree keeps when each key was last reset, and never forgets it. An earlier attempt went by amnesties, which lapse, and caused [WR10](WR10.md).

**Cost.** Up to 1,024 keys and positions in a snapshot of format 7.

**Tests.** `TestAResetHoldsUpNoReportOfOtherKeys`, `TestALongResetHoldsUpOnlyTheKeysOfEachStep`.

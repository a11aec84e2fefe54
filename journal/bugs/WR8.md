# WR8: a long reset held up full reports of all keys

**Found by** a model acting as a tester, on the programs of 68288a38. It came with [the rule for resets](../after-a-reset.md).

**How it showed.** During a reset of a million regions, a store 10 ms away could announce nothing for 5 s.

**Cause.** Each step made every full report on its way too old, whatever its keys.

**Fix.** Only a report that touches an amnesty's keys is asked for again, or any once no amnesty is left.

**Cost.** If one reset's amnesty has ended while a later one's stands, a report from before the first is judged by tombstones alone.
`TestASplitFromBeforeAResetIsAskedForWhole` reset other keys, and now resets the split's own.

**Test.** `TestAResetAsksForNoReportOfOtherKeysAgain`.

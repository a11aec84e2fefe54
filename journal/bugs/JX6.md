# JX6: a merge took quadratic time

**Found by** a model acting as a tester, on the programs of 53a99d6f.

**How it showed.** 200,000 keys had not reached a table after a minute, if it had been vacuumed while empty.

**Cause.** The planner scanned the table for each row, past all that the merge had added.

**Fix.** Every key is looked up before any row is written, and rows are then found by their places. A table with no index on its keys is refused. Rows that exchange values under a unique index are deleted and inserted, unless another table refers to them. See [the decision](../subscriptions/table-proofs.md).

**Cost.** See the decision's rates.

**Test.** `TestThirdPartyTableIsNotScannedForEachKey`, `TestThirdPartyTableTakesRowsThatExchangeUniqueValues`.

**What failed.** The test first counted only the rows that scans had read, and passed on v0.8.0: those that a merge has just added are passed over uncounted.

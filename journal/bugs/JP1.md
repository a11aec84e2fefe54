# JP1: a row policy made the sink skip deletes

**Found by** a model acting as a tester, on the programs of 53a99d6f.

**How it showed.** A key was deleted, `resolved` passed that, and the row stayed.

**Cause.** `MERGE` takes a row that it may not see for no match.

**Fix.** `row_security` is off in each transaction, so a policy is an error. A commit also counts the writes that it made against those that were due, which catches a trigger that skips one. See [the decision](../subscriptions/table-proofs.md).

**Cost.** None beyond that of the new merge.

**Test.** `TestThirdPartyTableSkipsNoRowThatAPolicyOrATriggerHides`.

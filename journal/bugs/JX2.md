# JX2: through a transaction pooler the table lacked changes

**Found by** a model acting as a tester, on the programs of 53a99d6f.

**How it showed.** The sink ran with no error, and the table had about half of 200 keys.

**Cause.** Every run named its temporary tables alike, so one session's were filled and another's merged.

**Fix.** The names have the run's number, and a commit counts the staged rows against those that were sent. Settings last for one transaction, so none reaches the pool's other clients. See [the decision](../subscriptions/table-proofs.md).

**Cost.** One more scan of the staged rows.

**Test.** `TestThirdPartyTableRefusesATransactionPooler`.

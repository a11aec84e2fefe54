# `quarry store label` just after a forced recovery kept the predecessor's labels

**Found by** a model acting as a tester, as a lead. Shown on real replicas by the model that fixed it.

**How it showed.** The recovery lost a restart with `zone=new`. `store label 1 rack=1` came before the running process resumed, and the store kept `zone=old`.

**Cause.** The command sent the whole set, made from the predecessor's record, and a resume keeps all that a tool has set since ([TI7](TI7.md)).

**Fix.** The request names the labels that it changes. After a forced recovery the store's record keeps up to 32 such names, and a resume lays only those over its own.

**Tests.** `TestAResumeKeepsOnlyTheLabelsThatAToolHasChanged`, `TestALabelThatIsSetAfterAForcedRecoveryBringsNoPredecessorsBack`.

**What failed.** On paper: comparing the old and new sets on the replicas, which misses a label that is set to the predecessor's value, or deleted though only the successor has it.

**A lead beside it.** A region is not served after a forced recovery that lost a dead peer's registration. That was shown too, and is the rule for a restore: the unknown peer may have taken the region over.
`quarry store remove ID --give-up-keys` ended it after 30 s, and the region was served as it was. Only the docs changed.

**TT4.** The first fix began the names afresh at each recovery, so a label that was set between two of them was lost at the resume. A model acting as a tester found it. Each change now keeps its rank, and a resume takes those
that are later than its registration. The first test has both orders.

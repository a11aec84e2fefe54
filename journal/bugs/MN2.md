# MN2: the metric and the dashboard were healthy beside expired replicas

**Found by** a model acting as a tester, on the programs of 528707f1.

**How it showed.** Status found two of three replicas unreachable, while `quarry_healthy` was 1.

**Cause.** The leader's observer used connections that had outlasted the certificates ([MN1](MN1.md)).

**Fix.** Those are now closed. So are a process's connections from before a renewal, if its present certificate ends first. A member that does not serve gives `quarry_healthy 0`, where with no leader the metric was absent.

**Cost.** Several replicas may give that metric at once.

**Test.** `TestExpiredReplicasGiveOneVerdictAndReturnOnceRenewed`, `TestTheMetricsGiveAVerdictWhileNobodyLeads`.

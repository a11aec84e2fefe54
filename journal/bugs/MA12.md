# MA12: replicas disagreed on which feed servers are missing

**Found by** a model acting as a tester, on the programs of 94ca7c1.

**How it showed.** With over 1,024 missing feed servers, each replica listed others.

**Cause.** A tick ranged over a Go map, and the list keeps the first that fit.

**Fix.** It goes in order of address. The state's other loops over maps sort first, or do not depend on the order.

**Test.** `TestReplicasAgreeOnWhichFeedServersAreMissing`.

# KB18: `quarry status --wait` passed a stuck replica

**Found by** a model acting as a tester, on the programs of 94ca7c1.

**How it showed.** It succeeded while it printed "slow to answer reads", so a rolling restart went on.

**Cause.** `Replicas.Healthy` did not test `stuck`, as the list of problems does.

**Fix.** It does.

**Test.** `TestWaitingForReplicasAgreesWithTheVerdictOnThem`.

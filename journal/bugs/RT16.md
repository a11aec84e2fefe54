# RT16: the TypeScript subscriber neither went on nor ended after a restore

**Found by** a model acting as a tester, on the programs of 528707f1.

**How it showed.** It was refused twice a second, for good.

**Cause.** A feed server of another cluster may be a stranger at a listed address, so that refusal was retried. The replica's cluster was asked only once.

**Fix.** It is asked before each attempt, and a change ends the program.

**Cost.** A call for each attempt. With its replica gone too, it cannot tell, and goes on trying.

**Test.** `TestThirdPartySubscriberEndsOnceItsReplicaIsInAnotherCluster`.

# NT2: without a majority, a server did not learn a revocation that a replica knew

**Found by** a model acting as a tester, which tried to break that day's fixes. No release had those.

**How it showed.** A feed server or gateway that was paused during a revocation, and came back beside one replica of three, served the revoked administrator for good.

**Cause.** Only a shut gate asked single replicas. After that the list came by an ordinary read.

**Fix.** A client whose ordinary read has no answer in a second asks each replica by itself. So does a gateway.

**Test.** `TestAServerThatMissedARevocationLearnsItFromOneReplicaOfThree`.

**Cost.** A handshake for each gateway or client that lacks one in an outage.

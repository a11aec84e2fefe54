# PR9: a client that was cut from the leader alone left its gateway

**Found by** a model acting as a tester, on the programs of 94ca7c1.

**How it showed.** Its timestamps went through a gateway. With only the direct path cut, they failed with "no replica within reach leads".

**Cause.** A replica was chosen only if its direct path worked.

**Fix.** Reports and allocations stay on a gateway's connection that still reaches the member whom the followers name. When that member is dead, one try is lost on it.

**Left.** No new gateway is tried in that state: a dead leader looks the same, and all its clients would try at once. gRPC calls need the direct path.

**Test.** `TestAClientThatIsCutFromTheLeaderGoesOnThroughItsGateway`.

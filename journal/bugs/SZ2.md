# SZ2: a client never again asked a replica whose last word was "no leader"

**Found by** a model acting as a tester.

**How it showed.** A client's connections went silent during an outage. Minutes after its end, a store's heartbeats had no answer, and a route cache was stale.

**Cause.** Only a way on which a call had stalled was pinged. A replica that knew of no leader, was catching up or was stuck got no call, so the client waited for its next status on a dead connection.

**Fix.** While a call is in trouble, each replica whose last status keeps calls from it is pinged once that status is a second old. If the call has no way at all, every replica is. A ping without an answer replaces the connection, as before.

**Rejected.** Pinging them at every doubt, which is 12 times a second from each of thousands of clients, during every election.

**Cost.** In an outage of over a second, one ping a second from each waiting client to each replica. Recovery takes half of `Config.Timeout`: 5.1 s and 3.0 s in the tester's two cases.

**Tests.** `TestConnectionsThatGoSilentWhileNobodyLeadsAreReplaced`, `TestAReaderLeavesAStuckReplicaForOneWhoseRecoveryItDidNotHear`, and `TestAnOutageDrawsAPingASecondFromEachClient` for the cost.

# KB23: a replica listed a gateway that could not yet carry its requests

**Found by** a model that wrote the [independent check](../checking/independent-check.md), as its finding 11.

**How it showed.** For up to 50 ms a listed gateway hung up on clients. `TestGatewayLimits` was made to wait for a first lookup.

**Cause.** A gateway finds a link by the replica's ID, which it learns from the answer to the announcement that has listed it, or from a later one if the replica had none yet.

**Fix.** It is listed from the announcement that follows an answer with the ID. That is 50 ms later, and holds for gateways of earlier releases too. The test waits for the listing alone.

**Test.** `TestAGatewayIsListedOnlyOnceItHasBeenToldWhoTheReplicaIs`.

# SZ1: a gateway sent a long batch to the wrong replica

**Found by** a model acting as a tester.

**How it showed.** Behind a balancer, after a replica's restart, splits of over 256 KiB were never saved, nor were those stores' later heartbeats.

**Cause.** A long batch gets a connection of its own, to the address of the replica's link. That was the balancer's, which took it to a follower. The refusal passed for the leader's, so the client kept to the gateway.

**Fix.** A link at a member's own address is preferred. If a long batch fails on its own connection, the client's next one goes on the shared link. That covers names with several addresses, and new connections that fail.

**Cost.** A long batch on the shared link delays the gateway's other clients once.

**Tried first.** Asking each new connection for its replica's ID. It cost every long batch a round trip.

**Tests.** `TestALongSplitIsSavedThoughNewConnectionsGoAstray`.

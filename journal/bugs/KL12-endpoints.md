# KL12: a process whose endpoints were all replaced finds no cluster

**Found by** a model that wrote the [independent check](../checking/independent-check.md), as its finding 3.

**How it showed.** A feed server or store restarted with the founders' addresses, after every founder had been replaced.

**Why no fix is possible.** All that a starting client has is its endpoints, and nothing listens at them. Clients, and so gateways, have no disk on which to keep the members that they once
knew, and a new process never knew any. Only something outside can lead it on: a name or a balancer as the endpoint, or settings that are kept up to date. The manual says so.

A process that runs through the changes follows the members, even while idle: `TestAnIdleClientKeepsOneConnectionAndFollowsEveryMemberAway`.

# BR2: an upgrade from v0.5.0 lowered a replica's ID counter

**Found by** a model acting as a tester, on the programs of 528707f1.

**How it showed.** Version 6 handed out 50 IDs that version 5 had handed out under another leader.

**Cause.** Under version 5 the replicas' counters can part ([KC9](KC9.md)). On leaving it all took the leader's, which need not be the highest.

**Fix.** The leader proposes the floor that a restore would take, which is above all that any cluster can have handed out from this state.

| Also considered | Why not |
|---|---|
| Ask every member, and take the highest | The one that was ahead may since have been emptied, refilled or removed |
| A fixed margin | None is provably enough. A large one would also take a cluster that was once restored past the floor of its next restore |
| Jump only if the table of reported IDs is full | It may have been full earlier. The state does not say |

**Cost.** IDs jump to 18 digits, and so take nine bytes in a heartbeat. A cluster that v0.6.0 has already lowered cannot be told from any other, so [all take that floor](../ownership/jumps.md#a-counter-that-v060-lowered) on entering version 8.

**Tests.** `TestUpgradeLowersNoMembersCounter`. `TestReplicasThatDifferedUnderVersion5HandOutTheSameIDsAfterIt` now lets the replica with the lower counter propose.

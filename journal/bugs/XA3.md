# XA3: a drain that a rule's `--spread` made impossible was accepted

**Found by** a model acting as a tester, in the fix of [PN1](PN1.md).

**How it showed.** Under `--peers 3 --spread zone`, the only spare in the drained store's zone had no room, and one in another zone had. The drain was accepted, and the planner held it up.

**Cause.** The check read a rule's number of peers and required labels, but not its spread.

**Fix.** For each region that must move, the check picks the least crowded stores with room. It refuses if the peers would end up closer together than they are, and a store without room would have done better. That is when a planner waits. Where no rule gives a spread, the check takes the planner's default, `zone`.

**Cost.** A look at the stores for each such region, while the drain is checked. Beside a planner that is told not to spread over zones, such a drain needs a rule that says the same.

**Not covered.** Each region is judged alone against its zone's room, and status names a drain that halts so. A planner's own `--spread` was unknown to the replicas, until it was [saved as a rule](../placement/unattended-planner.md#the-number-of-peers).

**Test.** `TestADrainThatWouldWaitToKeepPeersApartIsRefused`, `TestADrainThatThePlannersOwnSpreadWouldHoldUpIsRefused`.

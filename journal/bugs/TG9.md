# TG9: CL1's fix did not hold on a link of 100 Mbit/s to a gateway

**Found by** a model acting as a tester of the fixes.

**How it showed.** A split of 13 MiB had no answer after 90 s, and had been applied 12 times.

**Cause.** The way looked silent while the split was being sent, so the call moved to another, and back. Each abandoned copy made the next wait for the store's share.

**Fix.** No call moves from a connection while a long request on it still has its time. [TL3](TL3.md) ends that at its answer, or at a change of leader.

**Test.** `TestALongSplitStaysWithAGatewayThatIsStillReceivingIt`.

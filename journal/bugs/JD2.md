# JD2: storekit kept writes that nobody waited for

**Found by** a model that reviewed the design of 53a99d6f, and showed it on the real programs.

**How it showed.** With the replicas down, eight writers that timed out and tried again grew a store by 1.4 GiB in 9 s.

**Cause.** A write stayed queued after its caller had left, and only their number was bounded.

**Fix.** Such a write is taken back. If it is too late for that, it counts against 32 MiB for its region, past which new writes are `ErrOverloaded`. Patient writers are never refused, and one slow region holds up no other. The store now grows by 126 MiB.

The same review had three leads, which all held:

- `Peer` waited behind a call to the replicas, and failed though it knew the address. It now waits 100 ms at most for a store that it knows.
- The folder's record kept a horizon for every border. One that another outdoes is now dropped.
- Measuring a region that takes a second to read used half the time. It now rests in full if the region's last read was long too.

**Tests.** `TestStorekitTakesBackTheWritesThatWaitForTheReplicasInVain`, `TestStorekitBoundsTheWritesThatASlowLogKeepsForNobody`, `TestStorekitKnowsAPeersAddressWhileTheReplicasAreDown`, `TestHorizonsThatOthersOutdoAreNotKept` and `TestMeasuringALargeRegionKeepsToATenthOfTheTime`.

# LE5: at counter 0, an idle region's heartbeats counted for nothing

**Found by** a model acting as a tester, on the programs of 94ca7c1.

**How it showed.** `scan --silent` listed a region that reported five times a second, and a range that was reset never closed again.

**Cause.** A report equal to the last is a repeat, which has no effect. Without a counter, every heartbeat of an idle region is one.

**Fix.** From cluster version 5, a repeat at counter 0 is applied in place. A store with no counter cannot tell its retries from its heartbeats, so a retry counts too.

**Test.** `TestAnIdleRegionWithNoCounterIsHeard`.

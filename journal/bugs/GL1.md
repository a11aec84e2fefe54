# GL1: a tenant with many unmeasured regions was not over its quota

**Found by** a model acting as a tester, on the real programs.

**How it showed.** A tenant with 1 TiB measured and a quota of 1 GiB left `quarry tenants --over-quota` once 16,385 of its regions were unmeasured.

**Cause.** A tenant's size was its sum less each unmeasured region, looked up one by one. Past a bound on that work, the size was given as 0.

**Fix.** The size index keeps a second tree of sums, of the unmeasured regions alone, so the size takes two more descents however many there are. The bound is gone.

**Cost.** About 1.3 bytes a region. The second tree follows splits and merges, and a heartbeat only of a region that is unmeasured. Asking that in the index's first loop took it from 62 to 80 ns a heartbeat, on busy cores. In the second loop's rare branch it is within the noise.

**Test.** `TestATenantIsOverItsQuotaHoweverManyOfItsRegionsAreUnmeasured`.

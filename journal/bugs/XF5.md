# XF5: a region that kept moving with no Promised never advanced

**Found by** a model acting as a tester, with a replica and a feed server as processes.

**How it showed.** A region moved every 500 ms, and was reported at once, with the replicas 600 ms away. Its feed made no progress in 30 s. v0.6.0 took 2.5 s.

**Cause.** Each store had left the keys before the lookup returned. Since [KF1](KF1-KC11.md), such an answer counted only with proof of a handover, which `storenode` does not give.

**Fix.** It also counts if a report named that store at that rank. The map's claim keeps the reports that it has replaced, until a merge. Dropping the need for proof would have let any store through whose rank lay between. The case now takes about 4 s.
The test then showed that a report was dropped if it named the store that the keys had last left, which stopped a region that moved to and fro. It is now kept.

**Cost.** Up to 32 reports, of 16 bytes each, for keys that are not attached to their leader. A region that moves more often than that within one lookup still needs `Promised`.

**Test.** `TestARegionThatMovesOnBeforeEachLookupAdvancesByItsReportsAlone`, in `internal/feed/simulation`.

# TN5: one slow scan had a store's whole backlog read a region at a time

**Found by** a model acting as a tester. It came from the fix of [CA3](CA1-CA3.md), and was never released.

**How it showed.** A restarted feed server had 30 MB to read from 1,000 regions of one store. If the first `History` call took 350 ms and the others 50, it made 1,005 calls in 60 s, where it had made 4 in 1.9 s.

**Cause.** An overdue scan has its regions read apart beside it. They stayed apart until all the store's keys were attached, though the scan was answered a moment later.
The time that an answer spent on the wire counted as a stall too.

**Fix.** The regions are apart only while that scan is under way, and a scan whose long answer has begun to come is not divided. Keys that are wanted beside it are no longer
wanted as fresh, which would read them again once they are attached.

| The tester's case, one run each | Before CA3's fix | With it | Now |
|---|---|---|---|
| One slow call | 1.9 s | 60 s | 0.9 s, 12 calls |
| Every call takes 300 ms | 1.9 s | over 130 s | 6.2 s, 68 calls |
| A link of 12 MiB/s | 5 s | 60 s | 4.8 s, 4 calls |

**Cost.** Where every call takes over 200 ms, each scan is still divided while it lasts.

**Test.** `TestASlowScanLeavesItsRegionsTogether` in internal/feed/capture.

**A read that failed** once had the same effect: a call for each of up to 1,024 regions. Joining them again after each good answer was dropped on paper, since beside
real damage every round would wait for a failure and a tick. So was halving by the map: only one failed part is looked up at a time, so the neighbours of many damaged regions would wait for hundreds of ticks.

The stream now keeps the regions of that one listing, and cuts every part that fails in about eight by itself. Neighbours wait up to four ticks, where they waited one.
`TestADamagedRegionCostsNoCallForEachNeighbour` allows 100 calls for 1,000 regions.

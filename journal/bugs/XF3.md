# XF3: readers of a hung region that retry starve a healthy one (open)

**Found by** a model acting as a tester, with processes, in the fix of [KF12](KF12.md).

**How it showed.** 300 readers of a region whose reads hung asked again every 10 s. Of the 200 keys (20 MiB) of the store's healthy region, 17 came in 30 s in one run, and 98 in the other. Without retries all came in 6 s. So the delay is not paid only once, as KF12 has it.

**Cause.** `stallgate` lets through 16 hung reads a second, in order of arrival. Retries keep its queue full, and each page of the healthy read joins the back of it.

**Not fixed.** No fix was tried, for lack of time. Putting answered reads first would still cost each page up to 2 s. A share of the places for each region should work, but the gate at a feed server is not told a read's region, and the one at a store cannot know it.

**Test.** `TestXF3_ReadersOfAHungRegionThatRetryHoldUpNoOther` in test/known/feeds, which is expected to fail. It drives the gate alone, on a simulated clock.

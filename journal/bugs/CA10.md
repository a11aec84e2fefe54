# CA10: a bulk load stopped the feeds of its store's later keys

**Found by** a model acting as a tester.

**How it showed.** Transactions of 64 MiB overran a store's ring of events every 2 s. A subscriber to another region of the store stood still for as long as they went on.

**Cause.** After each overrun all the store's keys are attached afresh. They were read in key order, and a full answer was followed by more of the same backlog, which only grew.

**Fix.** When an answer has no room for some keys' changes or holds, the lane goes on at the next end of a watch, and comes back in turn. It keeps its place across an overrun.
A slow scan is also [divided at regions](CA1-CA3.md).

**Cost.** One more `History` call for each such answer. A subscriber to other keys of the store still waits for one answer after each overrun.

**Tests.** `TestALongBacklogHoldsUpNoLaterWatchInItsRegion`, and `TestALargeOpenTransactionHoldsUpNoLaterWatchThatIsBeingAttached` for holds.

**What failed**, both in `TestAnyInterleaving`, where some keys never caught up:
- A lane has two scans, and the one that had wrapped round took its place back each time. The place now only moves forward.
- Disputed keys are wanted again at every tick, so what was passed over behind them never had its turn. While a store has any, a scan that asks the map goes on just where the last ended.

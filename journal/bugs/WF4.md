# WF4: hung regions that each have a subscriber hold up a healthy one

**Found by** a model acting as a tester, on the programs of f90d3deb.

**How it shows.** With 600 such regions moved to a store, a healthy region's write there took 24 s to over a minute.

**Cause.** The fix of [ZF6](ZF6.md) goes on to other watches after a slow part, and here each of those has one.

**Fix.** After a slow part, offers whose subscribers have fallen behind leave the urgent lane. The healthy region's write then took 130 ms.

**Left.** A region that moves together with the hung ones, or whose subscriber is already behind, queues with them. Only a read tells it from them, and a store serves 32 at once. `go run ./test/known WF4` shows that.

**Cost.** A walk through the lane after each slow part.

**Test.** `TestAnOfferDoesNotQueueBehindWatchedRangesThatHaveHungForAWhile`.

**Why it stays.** What the hung reads hold is places in the store, and nothing can take a call of `Storage` back. Reading a scan's other parts side by side after a slow one was weighed, and not built: those would hang too, in the same places.
While a store is promised a bound on its calls, finding one healthy region among N hung ones takes time in proportion to N. A move that [needs no read](KF11.md#moves-without-a-read) would end it, but can lose changes.

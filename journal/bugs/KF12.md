# KF12: stalled reads took all of a store's turns

**Found by** reading ([leads](capture-leads.md)). A model acting as a tester showed it with processes.

**How it showed.** Forty subscribers asked for the contents of parts of one region whose reads hung. Nobody then got those of the store's healthy region, even after they had left.

**Cause.** A feed server makes 32 reads of a store at once, and a store serves as many. One that hung kept its place at both.

**Fix.** At both, a read that has taken 2 s gives up its place, and counts against a bound of 1,024. A bound for each region would be exact, but a store does not know its regions.

**Cost.** A `Storage` that hangs can have 1,056 calls of each kind under way. Each 32 that hang still delay others by 2 s, once, and over 1,024 stop them.

**Test.** `TestReadersOfOneHungRegionHoldUpNoOther`.

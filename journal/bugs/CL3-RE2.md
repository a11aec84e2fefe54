# CL3 and RE2: a route cache gave a removed store's address for good

**Found by** two models acting as testers, on the programs of 94ca7c1.

**How it showed.** After `store remove`, `RouteCache.Address` still gave the old address, which another store may have by then.

**Cause.** A removed store's record keeps its address, and the cache saved every address that its watch brought.

**Fix.** It forgets the address of a store that is `Removed`, at no cost.

**Test.** `TestARouteCacheForgetsARemovedStore`.

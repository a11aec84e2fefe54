# Each `RouteCache.Address` of a removed store fetched every store

**Found by** a model that tried faults which users of other systems have reported.

**How it showed.** A router that kept asking for a store that was gone made a replica send the whole list each time: about 100 bytes a store, in pages of 1,024.

**Cause.** A store that the cache lacks may be newer than its watch, so it asks the cluster. It asked for all.

**Fix.** It asks for a page of one, which begins at that ID. I did not have it remember the removed, since a restore can bring one back.

**Test.** `TestAskingForAStoreThatIsGoneDoesNotFetchThemAll`. **Cost.** None.

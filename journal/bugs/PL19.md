# PL19: a store that was given up served its old keys after a restore

**Found by** a model acting as a tester, on the programs of 94ca7c1.

**How it showed.** It confirmed writes that the true leader never had, and feeds skipped the true leader's.

**Cause.** `storenode` served what its disk said, and ignored an outdated heartbeat.

**Fix.** A region is served only once the map has saved it, and not while it is outdated. Its data is kept, for a reset. Keys that are made anew, or taken back, start 512 versions higher, so that the returned store cannot get ahead by splitting. A start costs a round trip more.

**Test.** `TestNodeConforms/ownership`, with the planted bugs `node-8-*`. `TestAStorenodeTakesBackARegionThatTheMapDoesNotShow`.

# WF2: a late handover is followed past its giver's newer report

**Found by** a model acting as a tester, on the programs of f90d3deb.

**How it shows.** A giver led again at a higher term, cut off from the feed server, and reported. Its taker then wrongly adopted the handover, and a write of the giver was passed.

**Cause.** The frontier drops a report that names the store from which the keys are in transit.

**Fix.** While the map names a giver, keys follow their taker [only as far as that giver has ticked](../ownership/givers-tick.md). That page has the cost.

**Tests.** `TestAGiverThatTakesItsKeysBackIsNotPassed` and `TestNoWriteIsPassedForAStrayHandover`.

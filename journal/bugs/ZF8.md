# ZF8: an upgraded sink moved keys to added partitions

**Found by** a model acting as a tester, on the programs of d72d2350. It is [KF57](KF57.md) for a topic of v0.6.0.

**Cause.** Those records do not say over how many partitions keys go.

**Fix.** The count is then that of the partitions which have a marker, or may have lost one.

**Cost.** None.

**Test.** `TestKeysStayInThePartitionsOfMarkersThatGiveNoNumber`.

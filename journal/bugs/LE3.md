# LE3: the first node made a region of every key after a reset

**Found by** a model acting as a tester, on the programs of 94ca7c1.

**How it showed.** Confirmed keys read as absent, and their owner was shut out.

**Cause.** It took an empty map for a new cluster.

**Fix.** `-first` acts only at a folder's first start.

**Test.** `TestTheFirstExampleNodeMakesNoRegionAfterAReset`.

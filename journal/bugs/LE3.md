# LE3: the first node made a region of every key after a reset

**Found by** a model acting as a tester, on the programs of 94ca7c1.

**How it showed.** Confirmed keys read as absent, and their owner was shut out.

**Cause.** It took an empty map for a new cluster.

**Fix.** `-first` acts only at a folder's first start.

**Test.** `TestTheFirstExampleNodeMakesNoRegionAfterAReset`.

**Found later, by reading.** A new folder still did so, and claimed to have all history. It now waits until every store has answered the roll call, and leaves keys that are named or
given up alone. After a reset or restore its history begins then. The same test has a row for it.

# MA2: one store's made-up IDs used up every region ID

**Found by** a model acting as a tester, on the programs of 94ca7c1.

**How it showed.** 217,141 refused reports, with IDs spread at ever finer steps, left no ID to hand out.

**Cause.** The IDs that stores report unasked were kept as at most 4,096 ranges. Past that, half of the gaps were closed, however wide.

**Fix.** From cluster version 5 no gap is closed. Refused reports can make 4,096 ranges. Beyond that only a saved report adds one, which its store's allowance bounds. The ranges are a copy-on-write tree, encoded while the snapshot is written. Gaps that an earlier release closed stay closed.

**Test.** `TestMadeUpIDsCostNoOthers`.

**What failed, and wrong guesses.** Noting only saved reports is not enough, since a store's allowance pays for five times as many as are needed. Refusing far IDs would break stores that draw theirs at random. Forgetting far ranges, and scanning the map when the counter gets there, would stall applying and depend on how far each replica has swept.

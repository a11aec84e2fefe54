# CN7: a size in a planner's file was a panic

**Found by** a model acting as a tester, on the programs of 528707f1.

**How it showed.** `split-above = "1GiB"` made `quarry rebalance` dereference nil.

**Cause.** Each value was first decoded into a zero of its type, so that a mistake could name the file. That zero was a nil pointer.

**Fix.** The trial is gone. The setting stands in for the flag's decoder, and adds its source to the error.

**Cost.** None.

**Test.** `TestASizeCanBeInAFile`, `TestEveryFlagIsSetAsIfTypedOrNotAtAll`.

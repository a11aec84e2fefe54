# CN1: a list in a settings file became one value

**Found by** a model acting as a tester, on the programs of 528707f1.

**How it showed.** `split-at = ["a", "b"]` cut at the key `a,b`, and two headers became one.

**Cause.** Every list was joined with commas, though some flags split at none, and maps at semicolons.

**Fix.** Each item is decoded as one use of the flag.

**Cost.** None.

**Test.** `TestAListInAFileIsTheFlagRepeated`, `TestEveryFlagIsSetAsIfTypedOrNotAtAll`.

# TC11: a size with a decimal comma was read as ten times as much

**Found by** a model acting as a tester, on the programs of 94ca7c1.

**How it showed.** `--split-above 1,5KiB` was 15 KiB.

**Cause.** The library drops every comma.

**Fix.** A comma is taken only between thousands.

**Test.** `TestASizeHasCommasOnlyBetweenThousands`.

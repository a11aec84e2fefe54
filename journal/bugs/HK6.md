# HK6: a whole copy was refused for a missing file

**Found by** a model acting as a tester, on [sealed notes](../subscriptions/sealed-notes.md), before they were released.

**How it showed.** A run had begun again within one process. A copy of the stopped sink's folder was then said to lack a file, and the advice was to delete sound ones.

**Cause.** Such a run went on with the last one's numbers, and the search for gaps wants each run to begin at 1.

**Fix.** Each run begins at 1, in a bucket too. That costs nothing. Files that v0.8.0 numbered on can still get a copy refused, and the refusal's first step, for a copy that was made while no sink ran, is then the right one.

**Test.** `TestEachRunNumbersItsFilesFromOne`.

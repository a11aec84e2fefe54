# JK2: a returning founder exited, or skipped confirmed writes

**Found by** a model acting as tester, on the programs of 53a99d6f.

**How it showed.** As [JK5](JK5.md), at another point of the log. The founder applied one or two entries of its own, and the library never applied the true ones at those indexes. Reads gave 404, and feeds resolved past them.

**Cause, fix and test** are those of [JK5](JK5.md). Copies that were damaged so before the fix are not repaired.

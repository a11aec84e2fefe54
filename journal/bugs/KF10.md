# KF10: a backlog of transactions was read again and again

**Found by** the [outside check](../checking/independent-check.md): with 512 KiB of `TransactionBytes`, a subscriber was still 31 to 54 s behind half a minute after the faults.

**Cause.** A backlog comes in key order, and is resolved only at its end. What did not fit in memory was forgotten, so a backlog of N times the limit was read N times.

**Fix.** What does not fit goes to a temporary file, in sorted runs that are merged as they are resolved. Asking the server for shorter windows would not do: the shortest is a second, and an open write holds any window.

**Cost.** Up to 4 GiB in the temporary folder, and 1 MiB of buffers. Past that or 1,024 runs, or with no such folder, the rest is still read again.

**Tests.** `TestABacklogThatDoesNotFitInMemoryIsReadOnce` and `TestWhatTheFileDoesNotGiveBackIsReadAgain`. The outside check was not run again.

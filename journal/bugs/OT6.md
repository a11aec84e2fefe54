# OT6: an example store on a full disk outlives SIGTERM

**Found by** a second model acting as tester.

**How it shows.** After 20 MB of writes the disk fills. Either store logs the error thousands of times a second, answers no write, and still runs 20 s after SIGTERM.

**Cause, fix, cost and test** are those of [RC5](RC5.md), which is the same bug.

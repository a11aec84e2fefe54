# TR3: a backlog behind slow `History` calls was read up to seven times over

**Found by** a model acting as a tester. It came from the fix of [CA3](CA1-CA3.md), and was never released.

**How it showed.** A store came back with 200 MiB of changes in two regions, and each `History` call took 300 ms. Its link carried over 1,400 MiB.

**Cause.** An overdue scan is divided: its keys are wanted again, to be read a region at a time beside it. When its answer came and was full, the rest of its keys
were wanted once more, though the other scans had them. Each division so added a chain of scans over the same keys, and those were overdue and divided in turn.

**Fix.** A divided scan's answer is still applied, but if that was full, the rest is left to the scans beside it.

| The tester's case | Before | Now |
|---|---|---|
| 200 MiB at 50 MB/s, two runs each | 1,458 and 1,468 MiB carried, 31 s | 208 MiB, 8 s |
| 100 MiB at 10 MB/s, one run before and two now | 361 MiB, 38 s | 108 MiB, 13 s |

**Cost.** None was added. A divided scan's own answer may still be read twice, and so may the history of a key that it ends in. With 100 MiB in 20 regions the link carried
153 MiB, and with all of it in two keys 150 (one run each).

**Test.** `TestWhatADividedScanLeavesIsReadOnce` in internal/feed/frontier.

**What failed.** The first fix left the rest to them however the scan ended. Where the store had ended it at a slow part, the later keys then waited for the other scan to
meet that part too: 418 ms in `TestASlowRangeHoldsUpNoOtherOfItsStore`, which allows 250.

`TestAnyInterleaving` never divides a scan, so a scratch copy was given a step that does. Of 10,000 seeds none lost a change or resolved a key early, and the copy did catch a `Divide` that
wants no keys. One seed passed the limit of 300 rounds to catch up, both with the fix and without. With the first fix, a key behind disputed ones took 330.

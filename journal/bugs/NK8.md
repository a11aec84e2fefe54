# NK8: a deposed leader lagged until the next snapshot

**Found by** a model acting as tester, on the first fixes, before any release had the bug.

**How it showed.** A hashistore leader with more uncommitted entries than `-log-entries` was deposed, and did not catch up.

**Cause.** It had cut its log through its snapshot's last entry, which the new leader's append named. The fix of [JX1](JX1.md) passed over only earlier ones.

**Fix.** It passes over that one too.

**Test.** `TestAnAppendCommitsNoMoreThanItShowsAndSkipsWhatASnapshotHas`.

# ZC2. A late wrong report with no counter evicted an owner between two silent regions

- **Found by** a model acting as tester, with real processes.
- **How it showed.** That owner reported every second.
- **Cause.** The fix of [YA2](YA2.md) looked for silence only at the two ends.
- **Fix.** Silence no longer counts.
- **Cost.** As for YA2.
- **Test.** `TestALateCopyEvictsNoOwnerBetweenItsEnds`.

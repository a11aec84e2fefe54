# XC6. A member file's hung disk stopped snapshots

- **Found by** a model acting as tester, with real processes.
- **How it showed.** The replica gave no backup and outlived SIGTERM, and status showed nothing.
- **Cause.** The write shared a queue with snapshots, and a stop waited for it.
- **Fix.** It has a queue of its own, status names a write that hangs, and a stop waits 5 s at most. The first version raced with `Status` at a clean stop, which `TestCleanStops` found under the race detector.
- **Cost.** None. A start still waits for that disk.
- **Test.** `TestAHungMemberFileIsReportedAndHoldsUpNoSnapshot`.

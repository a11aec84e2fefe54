# ZC8. A wrong region's earlier version evicted the owners between two gaps

- **Found by** a model acting as tester, with real processes.
- **How it showed.** After a reset, its late copy got in though they had reported three times.
- **Cause.** The fix of [ZC1](ZC1.md) covered only copies of the version that the reset took. A tombstone still gave way to the marks at a report's two ends.
- **Fix.** An earlier version too needs the mark on every region in its range, unless it is sent again after a refusal. The model says the same.
- **Cost.** Such a report visits up to 1,024 spans. A true owner that sends one may be refused once.
- **Test.** `TestALateCopyOfAnEarlierVersionEvictsNoOwnerBetweenTwoGaps`.

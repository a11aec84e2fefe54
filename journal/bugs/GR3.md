# GR3: after most clocks had been slow, a start from a time skipped writes

**Found by** a model acting as a tester, which set two of three clocks back for 8 s, with no restart.

**How it showed.** Afterwards `watch --after 6s` and `--after TIME` ended well without a write from that time, and `--contents --until TIME` had a later one.

**Cause.** [Doubts of the time](OT1-feeds.md) were noted only after a restart. Timestamps stand still while the clocks are behind, and nothing recorded that.

**Fix.** When most clocks jump ahead, the leader's next tick records that timestamps may have been behind since they were last set back, or since its process began. Times in between are refused, with a timestamp to use.

**Rejected.** Doubting from the step back on: that step may as well have set fast clocks right, and the doubt would then have no end.

**Cost.** A wrong jump ahead looks the same, as does a lone replica on a machine that slept, so earlier times are refused after those too.

**Left.** The record takes up to a second, and is lost if the leader changes in it. Clocks that were slow before the leader's process began, or that are slewed, cannot be noticed.

**Test.** `TestNoFeedStartsFromATimeAtWhichMostClocksWereSetBack`.

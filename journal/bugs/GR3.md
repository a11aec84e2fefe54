# GR3: after most clocks had been slow, a start from a time skipped writes

**Found by** a model acting as a tester, which set two of three clocks back for 8 s, with no restart.

**How it showed.** Afterwards `watch --after 6s` and `--after TIME` ended well without a write from that time, and `--contents --until TIME` had a later one.

**Cause.** [Doubts of the time](OT1-feeds.md) were noted only after a restart. Timestamps stand still while the clocks are behind, and nothing recorded that.

**Fix.** When most clocks jump ahead, the leader's next tick records that all earlier timestamps may have been behind. Starts from a time before the jump are refused.

| Option | Why not |
|---|---|
| Doubt from the step back on | That step may as well have set fast clocks right, and the doubt would then have no end |
| Refuse only the times since the leader saw the clocks set back | Built first. The same tester hid the step behind a rolling restart (GR7), and clocks can be slow from the start |

**Cost.** A wrong jump ahead looks the same, as does a lone replica on a machine that slept, so earlier times are refused after those too. Three runs of freezes and kills with right clocks caused no refusal.

It brought [GG1](GG1.md), and left [GR9](GR9.md).

**Test.** `TestNoFeedStartsFromATimeAtWhichMostClocksWereSetBack`.

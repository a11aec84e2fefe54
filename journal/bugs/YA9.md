# YA9. A second slow leader stayed for ten minutes

- **Found by** a model acting as tester, with real processes.
- **How it showed.** A slow leader handed over, and its links mended. Its successor turned as slow within a minute, and still led after 90 s.
- **Cause.** A voter that is quick once it has handed over [takes leading for the cause](../consensus/slow-leaders.md), so that an overloaded cluster does not pass the lead round. Any slow leader in the next minute counted as proof.
- **Fix.** Only a successor that is slow within 9 s counts, since one that led well at first has shown that leading is not the cause. Otherwise the presumption ends a minute after the handover, and the tester's case passes.
- **Rejected.** Ending it after those 9 s: each burst of overload would then cost a handover.
- **Cost.** Overload that comes in bursts can cost a handover a minute, where it cost one in ten.
- **Tests.** `TestALeaderThatLedWellHandsOverWhenItTurnsSlowToo`, `TestBurstsOfOverloadCostAHandoverAMinuteAtMost`.

## Still open: a second fault that begins as the first ends

`go run ./test/known YA9`. Every voter then sees just what overload shows: slowness that moves with the leadership. Only another handover tells the two apart, and ten minutes is how often an overloaded cluster is made to pay for one.

**No rule passes both the case and the test for overload.** Until a second handover, the case gives every voter the same waits as the full links of `TestSlownessThatComesOfLeadingCostsOneHandover`: whoever leads is far from the others.
The case wants that handover within 75 s, and the test none in three minutes. With one minute in place of ten, all three of the test's faults had three handovers.
The case's cluster is idle, so a rule could tell them apart by load. That would pass it, and help no cluster that has any work.

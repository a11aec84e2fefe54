# UD3: two boots with an unset clock take timestamps back (partly fixed)

The saved leads have since been replaced by [a majority's time](../consensus/quorum-time.md).

**Found by** a model acting as a tester of the fixes.

**How it showed.** The leader was 10 minutes fast. The survivor booted in 1970, heard it, was off for 115 s while the others were lost, and booted in 1970 again. Its clock was set. After `force-recover`, timestamps went back by 42 s.

**Cause.** The saved lead was measured against the first boot's clock. The second boot's step is longer by the time between the two, and all of it comes off the lead.

**Fix.** The saved leads still say how the members stood to each other. So when the clock is set, no more comes off them than leaves the slowest member right. One that would be over 30 days behind is not counted.

**Cost.** If that member was really behind, a forced recovery starts timestamps ahead by as much.

**What is left.** All the other members were fast, or the survivor was off for over 30 days. Nothing in its folder then says how fast they were. `go run ./test/known UD3` shows the first.

**Rejected by argument.** Saving no lead while the clock is unset. That loses it when only the process restarts, and does not cover a machine that boots at its image's date.

**Test.** `TestALeadOutlastsTwoBootsWithAnUnsetClock`.

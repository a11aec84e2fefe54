# TT1: a pause of the survivor's machine took timestamps back after a forced recovery

**Found by** a model acting as a tester of the fixes.

**How it showed.** The leader's clock was 10 minutes fast. The survivor's machine was suspended for 200 s, and the others were lost. After `force-recover`, timestamps went back by 120 s.

**Cause.** The monotonic clock does not count a suspend or a virtual machine's pause. So waking looked like a step forward of the own clock, and was taken off every lead. A ping that had waited in the socket also looked fresh, and
lowered the lead by as much. The tester found that when the case still failed after the first fix. Its wait now counts by the wall clock too. Ignoring only that ping was not enough (TY1): a second tester showed that the old ones behind it could look fresh, so its connection now ends.

**Fix.** The two cannot be told apart, so a step forward leaves the leads as they are. There are two exceptions, without which [TK1](TK1.md) would return: a step that undoes the last one, to 2 s, and
a step of over a day against a lead of over a day, as when a machine starts in 1970. A step back likewise first cancels a step forward that was passed over.

**Cost.** If a survivor's clock was behind by under a day, and is put right after a member has died, a forced recovery starts timestamps ahead by that error. A step forward of over about a second makes a replica dial the others again.

**What is left.** A member whose clock is over a day fast, together with a pause of over a day.

**Tests.** `TestAPauseOfTheMachineShortensNoLead`, `TestAPingThatTheMachineSleptThroughMeasuresNoClock`, `TestALeadOfYearsEndsWhenTheOwnClockIsSet`, `TestAClockThatStraysAheadAndReturnsLeavesTheLeadsAsTheyWere`.

**Wrong guess.** That only leads loaded from disk needed protecting, which was the first fix for [TS2](TS2.md). Then that steps back could all count: a clock that strayed years ahead and returned would have left a lead of years.

**Leads.** A survivor that starts years fast and is then corrected takes a dead member to be years ahead. With a lead of 2 days and an unset clock at the start, timestamps once jumped 30 h further than was needed.

# TT1: a pause of the survivor's machine took timestamps back after a forced recovery

The saved leads have since been replaced by [a majority's time](../consensus/quorum-time.md).

**Found by** a model acting as a tester of the fixes.

**How it showed.** The leader's clock was 10 minutes fast. The survivor's machine was suspended for 200 s, and the others were lost. After `force-recover`, timestamps went back by 120 s.

**Cause.** The monotonic clock does not count a suspend or a virtual machine's pause. So waking looked like a step forward of the own clock, and was taken off every lead. A ping that had waited in the socket also looked fresh, and
lowered the lead by as much. The tester found that when the case still failed after the first fix. Its wait now counts by the wall clock too. Ignoring only that ping was not enough (TY1): a second tester showed that the old ones behind it could look fresh, so its connection now ends.
A sleep between two waits, or in the handshake, was still missed. A model found that by reading, and a third tester showed it (TZ1): timestamps went back by 40 s.

**Fix.** A connection ends if too long has passed, by the wall clock, since it was made or last gave a ping. A pause and a step forward cannot be told apart, so such a step leaves the leads as they are. There are two exceptions,
without which [TK1](TK1.md) would return: a step that undoes the last one, to 2 s, and a step of over 30 days against a lead that is over 30 days too, as when a machine starts in 1970.
A step back likewise first cancels steps forward that were passed over.

**Cost.** If a survivor's clock was wrong by under 30 days, and is put right after a member has died, a forced recovery can start timestamps ahead by that error. A step forward of over about 3 s makes a replica dial the others again. On the leader that can cost an election: 2 of 12 steps did with three replicas, and none of 12 with five.

**What is left.** A clock that is over 30 days fast, together with a pause of over 30 days or [a boot about as far behind](UH1-UH2.md). And a pause and a correction backwards that follow each other, and are as long to 2 s: the survivor reads the same as from a clock that strayed and returned.
`go run ./test/known TT1` shows both.

**Tests.** On real processes, each with a clock of its own: `TestAForcedRecoveryAllowsForAFastClockThoughTheSurvivorsMachineSlept`. Both its rows fail without TY1's fix, one without the rule for the handshake, and the other with the rule of a day (below).
Also `TestAPauseOfTheMachineShortensNoLead`, `TestAPauseOfDaysIsNoCorrectionOfAClockThatIsDaysFast`, `TestAPingThatTheMachineSleptThroughMeasuresNoClock`, `TestAPingThatWasSleptThroughEndsItsConnection`, `TestALeadOfYearsEndsWhenTheOwnClockIsSet`,
`TestALeadOfDaysOutlastsAStartWithAnUnsetClock` and `TestAClockThatStraysAheadAndReturnsLeavesTheLeadsAsTheyWere`.

**Wrong guesses.** That only leads loaded from disk needed protecting, which was the first fix for [TS2](TS2.md). Then that steps back could all count: a clock that strayed years ahead and returned would have left a lead of years.
Then that a day was long enough to tell an unset clock from a pause. With a member 2 days fast and a pause of 36 hours, timestamps started 36 hours too low.
Then that no length was needed, if only a year before 2020 counted as unset: see [UD1 and UD2](UD1-UD2-UD4.md).

**Leads.** A clock that starts years fast is [CK1](CK1.md). With a lead of 2 days and an unset clock at the start, timestamps once jumped 30 h further than was needed. That was not traced.

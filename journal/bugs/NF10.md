# NF10: a leader in between was passed once it had left

**Found by** a model acting as a tester, on the programs of 20367f14.

**How it showed.** As [NF6](NF6.md), but store 3 was connected and could not be read. It offered the keys, wrote, and left them during the lookup.

**Cause.** A reported store that had left the keys and ticked since was taken not to have written.

**Fix.** Nothing clears it now. The answer of a store that has left counts only if its tick had been reached when the next report was heard.

**Cost.** A region that keeps moving loses an answer now and then, if reports are heard before ticks.

**Test.** `TestAnOldLeadersLastAnswerPassesNoLeaderThatWasReportedInBetween`.

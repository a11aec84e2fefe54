# TK1: a follower's past clock error raised a forced recovery's floors, and a later restore went back

**Found by** a model acting as a tester, whose harness gives each process a clock of its own.

**How it showed.** A follower's clock was 10 minutes behind for 1.5 s. A later `force-recover` started timestamps 11 minutes ahead, and a restore of an earlier backup then went back by 10.
With a clock that was 50 years behind, they stayed in 2076.

**Cause.** [TA2](TA2.md)'s first fix kept the most that a leader's clock had ever led this one's, and added that to the corrected clock.

**Fix.** A replica keeps each member's latest lead. It also notices steps of its own clock, against the monotonic one, and corrects the leads by them, since a member that has died is not measured again.

**Test.** `TestALeadThatWasTheOwnClocksErrorEndsWithIt`, `TestAMembersLeadOutlastsARestartUntilItsClockIsSeenToBeRight`.

**What is left.** A step between two runs of the process cannot be seen, so a dead member's lead then stays as it was. That errs upwards if the own clock was behind, and the log warns of it.
[TT1](TT1.md) has since limited which steps forward shorten a lead.

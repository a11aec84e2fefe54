# TA2: a forced recovery did not allow for a leader's clock that was ahead

**Found by** a model acting as a tester, on the programs of 94ca7c1.

**How it showed.** The lost leader's clock ran 30 s fast, and after `force-recover` timestamps went back by 19 s.

**Cause.** The floors came from the new leader's clock alone. `restore` and `recover` add the lead that a file's date shows.

**Fix.** The usual floor is 70 s ahead. The pings between replicas carry the sender's clock. Each replica keeps every other member's latest lead, and saves it in `member-clocks`
when it changes by 2 s. The opening entry and `recover` add the largest. Clocks that agree cost no write. A member whose clock is a day ahead now moves timestamps
as far at a forced recovery even if it never led, since nobody can know that it did not.

**Test.** `TestAMembersLeadOutlastsARestartUntilItsClockIsSeenToBeRight`, `TestAnOpeningAllowsForTheLostLeadersClock`, `TestAForcedRecoveryAllowsForAClockThatTheSurvivorHeard`.

**What failed, and wrong guesses.** The dates of a running replica's files say nothing, since recovery itself writes to them. The first fix kept, in memory, the most by which an entry's
stamp had led the clock. A restart lost that, it missed a member that led only after the survivor was cut off, and it never fell, since a late entry looks like a slow clock.

**What no fix can cover.** A clock that jumps after the survivor last heard it leaves the survivor exactly as one that does not, and the jump can be of any size. Only
the stores know then, and they say so when they resume. A member of v0.4.0 sends no clock.

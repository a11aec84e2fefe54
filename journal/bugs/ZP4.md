# ZP4: the interrupted replacement of a learner could not be repeated

**Found by** a model acting as a tester, as a lead that the test below confirmed.

**How it showed.** Once the new learner had been added, `member replace` refused with "already a member".

**Cause.** It went on with a member that has no vote only if the old one was a voter.

**Fix.** It goes on for a learner too, unless the new member is to get a vote. The refusal that remains gives the command that finishes the job.

**Cost.** Naming another learner by mistake removes the old learner. No vote is at stake.

**Not covered.** Once the new member votes, a repeat looks like a slip that would shrink the cluster, and is still refused.

**Test.** `TestTheReplacementOfALearnerCanBeRepeated`.

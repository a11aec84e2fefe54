# The replacement of a voter that never caught up stayed a learner

**Found by** a model acting as a tester.

**How it showed.** A new voter died before catching up. `member replace` reported success, and its successor never got a vote.

**Cause.** A voter is a learner until it has caught up, and the status did not tell the two kinds apart.

**Fix.** `Member.joining` in the status, which `member replace` reads. Replicas of an earlier release do not send it.

**Test.** `TestTheReplacementOfAVoterThatNeverCaughtUpVotes`.

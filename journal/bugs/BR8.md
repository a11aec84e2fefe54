# BR8. An interrupted `member replace` advised dropping the old voter too early

- **Found by** a model acting as tester, with real processes.
- **How it showed.** Run again, it said that the address was already a member and named `member remove`. That left two voters and a learner that held nothing.
- **Cause.** It did not tell a learner from a voter.
- **Fix.** It goes on with a member that has no vote yet. One that has its vote has served ([QU2](QU2.md)), so the advice is then right.
- **Cost.** None.
- **Test.** `TestAReplacementGoesOnWithAMemberThatHasNoVote`.

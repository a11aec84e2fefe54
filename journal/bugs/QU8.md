# QU8. A new member that answered late never got its vote

- **Found by** a model acting as tester, with real processes.
- **How it showed.** Under steady reports, `member replace` did not end if the new replica was 30 ms further away, or synced 30 ms more slowly.
- **Cause.** The learner had to have acknowledged the commit index of 10 ms ago.
- **Fix.** That threshold is gone. The learner must serve ([QU2](QU2.md)), and then save one new entry, as before.
- **Cost.** None.
- **Test.** `TestANewMemberGetsItsVoteHoweverLateItAnswers`.

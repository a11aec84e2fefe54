# QU2. A new member voted before it had served

- **Found by** a model acting as tester, with real processes.
- **How it showed.** A dead member was being replaced, and the new replica was restarted while it loaded the map. It had its vote already, so two of four voters were left, and it could not be vouched for.
- **Cause.** The leader looked only at the learner's log. Its folder is not whole until it has served.
- **Fix.** The leader asks a joining learner whether it serves, and in which term ([CZ2](CZ2.md)). A restart ends the term, so that word cannot be stale. The leader promotes no other.
- **Cost.** A replacement takes as much longer as the map takes to load.
- **Test.** `TestANewMemberGetsNoVoteBeforeItServes`.

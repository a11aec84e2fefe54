# QU4. A removed member went on giving out IDs

- **Found by** a model acting as tester, with real processes.
- **How it showed.** It was left running, and another member moved. Each empty replica at the old address became a second holder of that ID, and `member add` refused it as not empty.
- **Cause.** A removed replica hears of no later change, but goes on greeting.
- **Fix.** An empty replica takes no ID from one that is removed, or empty too. If it has one from a dialler that does not know of its own removal, `member add` takes it all the same, unless it is the member's own process.
- **Cost.** None.
- **Test.** `TestARemovedOrEmptyReplicaGivesOutNoID`, `TestAnEmptyReplicaWithAnIDOnTrialCanBeAdded`.

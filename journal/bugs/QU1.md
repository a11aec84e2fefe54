# QU1. After a crash, recovery counted by the snapshot's members

- **Found by** a model acting as tester, with real processes.
- **How it showed.** A cluster of 900,000 regions grew from three voters to five. All crashed, and one disk was emptied. The
  three old voters elected a leader that lacked acknowledged writes, and an ID was handed out again.
- **Cause.** A replica learnt of a change of members only when it dispatched the entry, which waits for the snapshot to load and
  for all but 4 MB of the log to be applied. Recovery ended sooner, and took its floor from the old voters. The argument in
  [recovery.md](../consensus/recovery.md) needs whoever holds a later entry to say that the change is committed, and it did not say so in time.
  The simulation's logs were too short to show it.
- **Fix.** `members.learnFromLog` follows the commit index, at the start and at each save. A follower with a backlog had the same gap.
- **Cost.** A loop over the undispatched changes, as a rule none, at each save.
- **Test.** `TestRecoveryCountsByTheMembersOfTheLog`. `TestAnEmptyReplicaGreetedWithOutdatedMembersRecovers` had relied on this bug for its
  outdated greeting, and now makes one itself.

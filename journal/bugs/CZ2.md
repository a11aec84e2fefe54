# CZ2. A joining replica of an earlier release got no vote from an upgraded leader

- **Found by** a model acting as tester, by reading, and shown on real processes of v0.5.0 and v0.6.0.
- **How it showed.** An old leader added an old replica, and the leadership passed to an upgraded one before it had caught up. It served, and stayed a learner. An upgraded leader refuses to add such a replica, so only that order shows it.
- **Cause.** Since [QU2](QU2.md) the leader waited for the learner to say that it serves, which no earlier release does.
- **Fix.** The leader asks, with the request of a recovery that names no term. Every release answers that, and says whether it has caught up and its folder is whole. The learner's own message is gone.
- **Cost.** A small request every 30 ms while a learner joins. One of an earlier release may get its vote while it still applies a backlog, but with a whole folder.
- **Test.** `TestUpgradeGivesAVoteToAnOldReplicaThatWasJoining`.

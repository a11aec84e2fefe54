# NR11, NR12. Half of the new voters missed a majority of the old

- **Found by** a model acting as tester, with real processes, within half an hour of [the rule](../consensus/running-only.md) that brought it. No release had it.
- **How it showed.** Three voters took a fourth, and the network split in halves as the promotion committed. The two that had not heard of that still elected a leader among three. One of them then came back empty beside the other half, which went on.
  Two replicas led one term, and one gave old versions for good, in 3 runs of 4. With one election fewer it never caught up (NR12). Going from five to four had the same hole.
- **Cause.** A replica counts by the earlier voters until it hears that a change is committed. A *majority* of the new voters meets every majority of those, which is what Raft rests on. *Half* does not, and my argument had covered one membership only.
- **Fix.** While the voters are new, those that count must also meet every majority of the earlier ones. They stop being new once a further version is committed, since only the new voters can commit that, and then no candidate without it can win.
  A leader therefore follows a change to an even number with a version that changes nothing.
- **Tried,** on paper. Always asking for a majority: four voters would then be no better than three. Inferring it from any later entry: a new leader's empty one is committed by the earlier voters, and an idle cluster has no other.
  Asking for a majority while they are new: a newcomer that crashed in a replacement among three would need a vouch, so the membership now names who was promoted.
- **Cost.** One more entry after such a change, during which writes wait for one commit. Four voters that v0.8.0 grew count as new until an upgraded replica leads.
- **Why the search missed it.** 2,500 stories with changes of members had passed. They cut changes short at random times, and this takes a cut within the leader's one step. Nor did they see the empty entries of a leader that no client hears from.
  With a split at the commit, and a check of every leader's messages, the search finds it within 3 to 66 stories, among three, four and five voters.
- **Test.** `TestHalfOfNewVotersDoesNotSpeakForAMajorityOfTheOld`, `TestScenesWithChangesOfMembers`. `TestHalfOfFourIsEnoughSoonAfterTheyHaveBecomeFour` and `TestANewcomerThatCrashesAsItGetsItsVoteNeedsNoOperator` hold the cost down.

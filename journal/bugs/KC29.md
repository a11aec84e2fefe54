# KC29. A leader that lost 1% of its packets stayed amid jitter

- **Found by** the model that wrote the rule for [slow leaders](../consensus/slow-leaders.md). It is also listed as KF35.
- **How it showed.** Every link had up to 10 ms of jitter, and the leader's dropped 1% of their packets. On real processes it still led after 40 s, in three runs of three.
- **Cause.** An offer counts roughness three times, and a slow voter must be at twice an offer. So the others' jitter counted six times against losses that counted once.
- **Fix.** A voter is slow too if its losses alone cost 20 ms more than an offer, from which the jitter that it has itself is left out. Every one of its six windows must show losses, so a burst does not count. The leader then handed over after 4, 4 and 7 s.
- **Tried.** Without leaving the jitter out, and with the usual margin of 5 ms, it stayed amid 20 ms of jitter, and one seed of six handed over when all lost 0.3%.
- **In the simulation,** on ten seeds each, it takes 4 to 5 s amid 10 ms, and 5 to 24 s amid 20. Amid 40 ms, which is as much as the losses count for, it stays. With all losing 0.3, 0.5 or 1% amid 0, 10 or 40 ms, 54 runs of three minutes had no handover.
- **Cost.** A few sums twice a second. `quarry status` now calls such a follower slow too.
- **Test.** `TestALeaderHandsOverForFewLossesAmidJitter`.

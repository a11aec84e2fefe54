# KF2: an untrue --lost-point lets a feed miss changes

- **Found by:** A model that read the code.
- **How it shows:** Stores discard history, and keys then move to one that is not told so. After a restore, the operator names a point before that, and a feed resolves past what is gone.
- **Cause:** Only the lost cluster knew its retention point.
- **Fix, in part:** While any store lacks `InheritsExpiry`, each [roll](../ownership/rolls.md) has that point. A restored cluster starts no feed before it, whatever the operator says.
- **What that left:** no store that returns saved a roll after the point had passed. In one history a key is written twice, the point passes both, and the key moves with its last value. In the other it is written once and moves, and a subscription holds the point back.
  The backup and the taker's disk are the same, and in the second the operator's word is true. Feed servers keep nothing across a restart, and a subscriber that was away has the same resolved timestamp in both.
  To take the time of the loss from the stores' bounds would refuse that true word, and would still be too early if the window had been shortened since the backup.
- **Fix:** So the flag is gone from v0.8.0, and the leader refuses the request. Stored logs still replay it, and a word that was given before the upgrade holds until the retention point passes that restore.
- **Cost:** Without `InheritsExpiry`, a restore expires every feed. In such a cluster a roll changes each second, and is then synced, even if nothing is written.
- **Test:** `TestNobodysWordLetsAFeedGoOnOverHistoryThatMayBeGone`.

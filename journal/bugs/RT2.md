# RT2: a feed resumed over a gap

- **Found by:** A model that read the code, and another that then showed it on the real programs.
- **How it showed:** With an old folder and `--keep-feeds`, a feed resolved past a lost write. After [RT1](RT1.md), one that resumed from above the floor missed writes.
- **Cause:** Nothing checked the operator's word. And a timestamp does not say which cluster handed it out.
- **Fix:** [Rolls](../ownership/rolls.md) check the word: an old folder is refused, the keys of a store that was given up expire, and so do feeds that another restore expired.
- **What is left:** the cases of [RT1](RT1.md) and [RT3](RT3.md). A subscriber that got a timestamp from the old cluster sends the same request as one that got it from the new, and the second must go on. One that names its cluster is refused.
  So is one that resumes a named subscription which the restore expired, in Go, in a shell or as a sink: `TestAnExpiredSubscriptionTakesNoTimestampFromAfterTheRestore`. Only the client can tell that from a new start with the contents, so gRPC subscribers are not covered.
- **Cost:** None.
- **Test:** `TestARestoreLearnsFromStoresWithClaims`, and `TestARollShowsThatAnotherRestoreExpiredFeeds`. What is left of the resumed feed is in `test/known/restores`.

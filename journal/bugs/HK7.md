# HK7: a topic was not filled after an upgrade that had been undone

**Found by** a model acting as a tester, on the fix of [JU1](JU1.md), before it was released.

**How it showed.** A new sink ran, then one of v0.8.0, and the topic lost a partition's end. The next new sink marked past the lost changes.

**Cause.** The replicas keep a bookmark through saves that give none, and any bookmark was taken to speak for the checkpoint.

**Fix.** A bookmark has the checkpoint with which it was saved, and the topic is filled if that is an earlier one. A folder's own note already showed it.

**Cost.** 8 bytes in each bookmark.

**Test.** `TestATopicIsFilledThoughItHasAnEarlierCheckpointsBookmark`.

# HK8: a bucket of v0.8.0 was filled behind its markers

**Found by** a model acting as a tester, on the fix of [JU1](JU1.md), before it was released.

**How it showed.** A live copy in order of name has a note from before its last marker. The changes since the note were sent again.

**Cause.** A bucket's files were listed only if its seal showed a copy, and a note of v0.8.0 has none.

**Fix.** They are listed too before a bucket with no seal is filled. Listing every bucket of v0.8.0 could take minutes at each upgrade, so one whose note reaches its checkpoint is believed, as in that release.

The tester also read that the advice for an older copy could name an `--after` beyond a missing file. That would have been refused only once the subscription had been dropped. It now names the file.

**Tests.** `TestThirdPartyABucketIsNotFilledBehindItsMarkers` and `TestNoAdviceForAnOlderCopyPassesAMissingFile`.

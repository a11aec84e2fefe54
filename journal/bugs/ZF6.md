# ZF6: hung regions that moved to a store held up a healthy one

**Found by** a model acting as a tester, with processes. v0.6.0 has it too.

**How it showed.** 600 regions moved together to a store whose reads of them hung. A healthy region that followed gave no write for a minute.

**Cause.** A lane asks in key order, and each scan ends at its first slow part. So the healthy region waited for 600 scans.

**Fix.** After a slow part the lane goes on past the end of that watch's keys, as it does after a full answer, and comes back for the rest.

**Cost.** None. A watch still waits for one scan of each other watch that has hung keys before it.

**Test.** `TestAWatchWaitsForOnlyOneOfTheSlowRangesBeforeIt`.

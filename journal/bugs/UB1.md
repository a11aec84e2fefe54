# UB1: a disk that hung in `close` stopped all of a feed server's subscribers

**Found by** a model acting as a tester, which delayed the calls on the log's files with `strace`. A frozen ext4 did not show it.

**How it showed.** One unread subscriber had made the log spill. Once the disk hung, live subscribers to other keys stood still, and `quarry lag` timed out.

**Cause.** While a write hangs the log drops its oldest blocks, and closed their file under the locks that appends and reads take.

**Fix.** Files are closed on a goroutine of their own, as those of [slow frames](spool.md) are.

**Test.** `TestADiskThatHangsInCloseKeepsNobodyWaiting` in internal/feed/changelog.

## UE5: the files that waited to be closed had no bound

A model that tested this fix delayed `close` alone, and the log took 384 MiB in 39 files at `--log-disk 64MiB`. A file left the accounts before it was closed.
No file is now made until those that were dropped are closed, so such a disk counts as one whose writes hang: `TestNoFileIsMadeWhileADroppedOneIsStillOpen`.

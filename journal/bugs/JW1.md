# JW1: a temporary file that the disk had dropped lost changes

**Found by** a model acting as a tester, on XFS over a thin volume whose pool was full.

**How it showed.** With `Transactions`, 297 of 400 changes never came, three came with zeros in them, and the feed resolved to 2⁶⁴−1.

**Cause.** The file is never synced, and had no checksum. Nor had that of `Deduplicate`.

**Fix.** Both are rows of blocks, whose checksums stay in memory. One in the file would pass a bucket that reads back as it was before its last write. Transactions are then read from the feed again, and `Deduplicate` ends with an error.

**Cost.** Four bytes of memory a block, which is 4 MiB for the largest file of transactions, and 3 KiB more for each of its runs.

**Tests.** `TestNothingIsTakenFromAFileThatTheDiskHasNotKept` and `TestAFileThatTheDiskHasNotKeptLetsNoRepeatThrough`.

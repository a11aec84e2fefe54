# A rotated log in the data folder was deleted, and taken for damage

**Found by** a model acting as a tester.

**How it showed.** With `log-20270106` in each folder, a clean restart deleted the files, and the cluster asked for a forced recovery.

**Cause.** Any `log-` and a number counted as a segment, and one without a valid header as a damaged segment.

**Fix.** `wal.Files` alone says which files are the log's: those with six digits, and longer ones that begin as a segment does. The name
is not enough for the latter, because earlier releases numbered their own files on from any that they had seen. New files take the lowest free number.

**What is left.** A name with exactly six digits is the replica's, since a foreign one cannot be told from a segment whose header is lost.
An unused segment with a longer number stays in the folder.

**Tests.** `TestOthersFilesAreLeftAlone`, `TestASegmentWithALongNumberIsRead`, `TestAFolderWithSomebodysRotatedLogIsEmpty`.

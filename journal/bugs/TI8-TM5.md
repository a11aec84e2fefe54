# TI8, TM5: a subfolder or another user's file named `log-` and a number kept a replica from starting

**Found by** models acting as testers, on the fix for [CO9](CO9.md).

**How it showed.** With a folder `log-20270106` in its data folder, the replica exited with "is a directory". With a rotated log of root's by that name, it said "permission denied".

**Cause.** The list of a data folder's names did not tell subfolders from files, and a file was opened for writing to see whether it is a segment.

**Fix.** A subfolder's name, or that of a link to one, ends in a slash there, so it matches no log or snapshot. New segments avoid such names. It costs a `stat` for each name in a listing.
A file that may be somebody else's is only read.

**Tests.** `TestSubfoldersWithTheNamesOfFilesAreLeftAlone`, `TestAnotherUsersFileIsOnlyRead`.

**Not taken.** Ignoring a file of such a name that cannot even be read. The replica exits, and says what to do. It may be a segment that an earlier release wrote as another user, and a lone replica would then lose its writes.
